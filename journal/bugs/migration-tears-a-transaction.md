# A migration in the lost seconds tears a transaction that nobody lists

Found by a model that wrote none of the code, in a record of clients under load: 129 transactions were torn, and the result listed 128. It then showed the same with one transfer and one migration.

**Cause.** The list comes from the commits in healthy shards' oplogs. A transaction on the lost shard alone has none. But a migration can carry one of its documents to a healthy shard, where the write survives.

**What was done.** The result names each collection of which a range left in the lost seconds. The documents are not listed, so this stays a known issue.
They could be found by comparing what the recipient logged for the range with what the lost shard's log holds. That would give the surviving writes, though not which transaction each belonged to.

**Test.** `ArrivalsTest.aRangeThatLeftInTheLostSecondsIsKnownEvenIfItWentOn` covers the naming only.
