# A view on `$indexStats` stopped every restore

Found by a model that wrote none of the code.

**How it showed.** With logins, a restore that had to create such a view was refused as not authorized.

**Cause.** Views are first tried with `create`, which takes the privileges of the pipeline. The restore itself writes `system.views`, and needs none.

**Fix.** A trial that is not authorized is passed over. Granting the agents each stage's privilege would have lasted until the next such stage.

**Test.** `PreflightIT.aViewComesBackThoughTheAgentsMayNotRunItsPipeline`.
