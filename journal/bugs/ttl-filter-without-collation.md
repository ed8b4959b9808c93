# A partial TTL index under a collation deleted what had been put back

Found by a model that wrote none of the code.

- **How it showed.** The index's filter was `state: "draft"`, without regard to case. `undo` and `restore --id` put back `"Draft"`, said done, and the document expired.
- **Cause.** `DueDocuments` had its own way of asking the server about a filter, and sent no collation.
- **Fix.** It uses `FilterJudge`. That took most passing errors for a bad filter, and now goes by `ServerErrors`.
- **Test.** `UndoIT.aPartialExpiryIsJudgedUnderItsCollation`.
