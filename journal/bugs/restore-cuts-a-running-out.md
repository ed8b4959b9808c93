# A restore cut a running `$out` short, also into what it was to leave alone

Found by a model that wrote none of the code.

- **How it showed.** A client's `$out` filled `shop.report` during `restore --only shop --except shop.report`. On MongoDB 7.0 both said ok, and the report had 566 of 900 documents and lacked an index. On 8.0 the `$out` failed. A whole restore did the same if its write block fell between two batches.
- **Cause.** The working collection `tmp.agg_out.ID` did not exist at the time restored, so the switch dropped it. On 7.0 the next batch makes it again. The check for running commands also missed a `$out` that works in a `getMore`.
- **Fix.** `Scope.covers` leaves out such a working collection. The `$out` then ends whole, or fails at the write block. `RunningOperations` reads a cursor's originating command.
- **Wrong guess.** I took that to hold on every route. A second model showed that a restore by files restarts the member, which drops the working collection itself. Such a restore is now refused at its start beside any `$out`.
- **Since then.** Each group [keeps its restarts clear of a `$out`](restart-cuts-a-running-out.md), in place of that refusal.
- **Not chosen.** Refusing beside any `$out` in a restored database, which would stop a whole restore for a client's report.
- **Cost.** A working collection that the server has left behind outlasts a restore. I took a `$out` that outlasts a whole restore for a later write, [which was wrong](command-outlasts-a-restore.md).
- **Test.** `RestoreAmongClientsIT.anOutIntoWhatIsLeftOutEndsWhole` and the one after it, and `ScopeTest`.
