# A new password made agents dial hosts that had been retired

Found by a model that wrote none of the code, by replacing every config server and changing the agents' password later. The shards' logs stopped until their agents were restarted.

**Cause.** A new login needs a new client, and that began from the seeds of the agent's start. Only the old client had followed the move.

**Fix.** A group's new client starts from the servers that the old one knew.

**Test.** `ConnectorIT`.
