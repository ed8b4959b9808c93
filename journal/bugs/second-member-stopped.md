# A second member was stopped while the first had not come back

Found by a model that wrote none of the code.

- **How it showed.** Nothing restarted `mongod`, and its agent was restarted. A minute later two members of three were down.
- **Cause.** The guard applied only to a member whose agent sent heartbeats, and an agent that starts beside a stopped member sends none.
- **Fix.** Until one member has come back, a stopped one holds all others whatever has become of its agent. After 2 minutes the restore fails.
- **Test.** `GroupFileSwapTest.noSecondMemberStopsWhileTheFirstIsAwayWithItsAgent`.

The cost: a host that dies for good during the very first restart now fails the restore, with nothing changed. It cannot be told from a missing supervisor.
