# `init --endpoint` alone stopped every agent

Found by a model that wrote none of the code.

- **How it showed.** The command said "Saved", and the log and all backups stopped.
- **Cause.** The approval includes the endpoint, and was renewed only when `--store` was typed.
- **Fix.** A typed endpoint renews it too, provided that the bucket and prefix are the approved ones. Otherwise an operator could edit the settings and wait for an administrator to approve them unseen.
- **Test.** `MoveIT.aNewEndpointAloneIsTheSameStore`.
