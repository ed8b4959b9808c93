# `forget --help` listed options that it rejects

Found by a model that wrote none of the code, by reading.

**Cause.** `--from` and its four companions come with the mixin that finds the store.

**Fix.** They are hidden for `forget`, and still parsed, so that its message still says why. Picocli's `modelTransformer` did nothing, as the command is added after the root is made.

**Test.** `MainTest.forgetOffersNoOptionThatItRejects`.
