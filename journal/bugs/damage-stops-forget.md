# `forget` failed while the store had any mended damage

Found by a model that wrote none of the code.

- **How it showed.** Until the damage expired, nobody could be erased, and restores brought them back.
- **Cause.** It read every stored time, withdrawn or not, before it wrote the record.
- **Fix.** If that meets damage, it reads only the times on offer. The record goes by name too, so it still covers the others.
- **Test.** `KeptOutIT.forgetWorksOverDamageThatHasBeenMended`.
