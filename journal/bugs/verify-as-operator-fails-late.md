# `verify` with the `operator` role read the whole store, and then failed

A model that wrote none of the code found this.

**How it showed.** After every stored object had been read, it ended with the server's raw reply about a privilege.

**Cause.** Comparing with the cluster takes the `backup` level, and nothing looked at the login first.

**Fix.** It is refused at once, and names `--store-only` and `--agents`, which that role may run.

**Test.** `SafeDefaultsIT.anOperatorsVerifyWaitsForAPrimaryAndIsToldAtOnceWhatItMayDo`.
