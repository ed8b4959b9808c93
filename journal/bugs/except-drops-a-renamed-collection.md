# `--except` lost a collection that had been renamed

Found by a model that wrote none of the code. It was never released.

- **How it showed.** `restore --except shop.audit` dropped that collection under its new name, and did not restore it under the old.
- **Cause.** Exceptions went by the live name alone.
- **Fix.** The command refuses, and names the exception to add. A rename into another database gives a new UUID, and is not seen.
- **Test.** `NamesIT`.
