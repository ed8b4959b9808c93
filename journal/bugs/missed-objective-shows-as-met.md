# A missed objective showed as met

Found by a model that wrote none of the code.

- **How it showed.** With `--supervised` on one agent, `status` promised a recovery by files, which a restore refused. Elsewhere, four restores of one document cut the estimate from 10 s to 1 s.
- **Cause.** Any one agent's permission counted for the cluster. Every restore corrected the model, so a small load's quick start shortened the restarts of a restore by files.
- **Fix.** Files count only if each member of each shard has an agent that allows them. The estimate learns only from the restores that are large enough to choose a route by.
- **Left.** If no new estimate can be made, `status` shows the last one without its age.
- **Test.** `RecoveryForecastTest`.
