# A restore cut a running `$out` short, also into what it was to leave alone

Found by a model that wrote none of the code.

- **How it showed.** A client's `$out` filled `shop.report` during `restore --only shop --except shop.report`. On MongoDB 7.0 both said ok, and the report had 566 of 900 documents and lacked an index. On 8.0 the `$out` failed. A whole restore did the same if its write block fell between two batches.
- **Cause.** The working collection `tmp.agg_out.ID` did not exist at the time restored, so the switch dropped it. On 7.0 the next batch makes it again. The check for running commands also missed a `$out` that works in a `getMore`.
- **Fix.** `Scope.covers` leaves out such a working collection, on every route. The `$out` then ends whole, or fails at the write block. `RunningOperations` reads a cursor's originating command.
- **Not chosen.** Refusing beside any `$out` in a restored database, which would stop a whole restore for a client's report.
- **Cost.** A working collection that the server has left behind outlasts a restore. A `$out` that outlasts a whole restore replaces its target afterwards, as any later write would.
- **Test.** `RestoreAmongClientsIT.anOutIntoWhatIsLeftOutEndsWhole` and the one after it, and `ScopeTest`.
