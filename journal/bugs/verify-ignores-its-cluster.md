# `verify --from` passed over `--cluster`

Found by a model that wrote none of the code.

- **How it showed.** After a drill, `verify --from STORE --cluster RESTORED` exited with 0, though that cluster lacked data.
- **Cause.** `--from` implied `--store-only`, and the cluster was never opened.
- **Fix.** The two together are refused, unless `--store-only` says what is meant. A cluster that is only in the environment is not refused, as scripts that check a copy have one there; the output then says that nothing was compared.
- **Test.** `SafeDefaultsIT.verifyDoesNotPassOverAClusterThatItWasGiven`.
