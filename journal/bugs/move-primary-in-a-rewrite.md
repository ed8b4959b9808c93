# A `movePrimary` during a rewind's rewrite left the cluster dirty and blocked

Found by a model that wrote none of the code.

- **How it showed.** A client moved a database that had a staged collection. The rewind failed with "something else dropped or moved a staging collection".
- **Cause.** [Only the switch](move-primary-in-the-switch.md) followed moves. A rewind plans again after its rounds, and found staging under UUIDs that no group had verified.
  The watch over staging saw nothing, as the move's drops are logged as a migration's.
- **Fix.** `MovedDatabases` waits for the move, and has everything staged again. So unlike the switch, this ends in a proved success. A fill that a move spoils
  is ended with nothing verified, since a shard's failure would be final.
- **Cost.** All staged collections are loaded a second time, with writes blocked if they were. A rewind that has staged anything lists the collections once more.
- **Not chosen.** Following the copies, as the switch does: nothing would prove them.
- **Test.** `NewUuidIT.aMovePrimaryDuringTheRewriteMakesARewindStageAgain`, with one move and with a second during the fill.
