# A standby's commands forgot the endpoint

Found by a model that wrote none of the code.

- **How it showed.** By reading: with no `--endpoint`, `promote --store` and `standby resume --from` would have sent credentials to the cloud.
- **Cause.** Only `init` and `copy` inherited one, and a standby may have no settings to inherit from.
- **Fix.** Both take the source's endpoint, for a store of the same kind.
- **Test.** `ForgottenEndpointTest`, which opens no socket.
