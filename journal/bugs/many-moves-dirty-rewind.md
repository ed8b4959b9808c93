# Five `movePrimary` in a row left a rewind dirty

Found by a model that wrote none of the code.

- **How it showed.** A client moved a database back and forth while a rewind staged it again. At the fifth move the rewind failed, dirty and blocked.
- **Cause.** Two limits. Staging again was tried five times, and each try used up rounds that were meant for clients who write past the block.
- **Fix.** A try that a new move explains is always repeated, and rounds that end in staging are not counted. The limit was meant to bound the block, but a failure
  keeps writes blocked too, until an operator comes.
- **Test.** `NewUuidIT.aRewindOutlastsAnyNumberOfMoves`: six moves, and then a write that needs one more round.
