# `--id` said that nothing had changed, after its commit

Found by a model that wrote none of the code.

**How it showed.** An unrelated shard went down, or the collection was renamed, just after the commit. The restore failed with "No live data was changed".

**Cause.** `--id` went through the switch, which needs every group and the name. Only one of its ways to fail asked the ticket.

**Fix.** The commit decides. Every failure after the point of no return closes the ticket, and becomes a success if that was used.

**Test.** `PartialSwitchIT.aDocumentThatIsBackIsReportedSoThoughAnotherShardFails`.
