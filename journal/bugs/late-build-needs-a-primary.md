# A late member waited for a primary that only its return could give

Found by a model that wrote none of the code.

- **How it showed.** With a text index, one late member and one more lost, the shard stayed down.
- **Cause.** The build asked for index keys only of its own server, which the arm keeps down, and of the primary.
- **Fix.** Any other member can give the keys, the oplog's extent and the settings. Its refusal of a key counts after 15 s with no primary. The digest still has to match.
- **Left.** A config shard that `--wait-for majority` left a member of still needs its own primary, for the control tables.
- **Test.** `GroupKeyServerTest`.
