# A frozen primary got a restore refused

Found by a model that wrote none of the code.

- **How it showed.** A client's transaction stayed prepared on the frozen member's successor. After 2 minutes the restore was refused, and its staging lost.
- **Cause.** MongoDB's coordinator sends its decision once, with no time limit.
- **Fix.** `CoordinatorWatch`: during a restore, each holder looks at what its group coordinates. If a transaction is there at two looks 10 s apart, and one of its shards has a silent member, the primary steps down. Its successor tells the right member.
- **Not chosen.** A longer wait would not end while the member stays frozen. Sending the commit for the coordinator needs the client's own login.
- **Cost.** One election. Each try stops writes on that shard for up to 3 s.
- **Wrong guess.** One try would do. A model that wrote none of the code made the secondaries lag by 5 s just then. There are now five tries, 20 s apart.
- **Test.** `StuckTransactionIT.aRestoreGoesOnWhileTheMemberStaysFrozen`.
