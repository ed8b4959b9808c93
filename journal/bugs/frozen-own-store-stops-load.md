# A load from another store never ended while the cluster's own store was frozen

Found by a model that wrote none of the code.

- **How it showed.** A small `restore --from --no-undo` took 106 s. One whose inserts lasted over a second had not ended after six minutes and seven attempts.
- **Cause.** A call to a frozen store fails after about 45 s. The leader made one to pin the present and one to report the outcome. And a fill asks the own store
  how far the log is, a second after it starts. That error ended the attempt, as it would for a bucket that is gone. The tests' loads were too short to ask.
- **Fix.** With `--from` the fill waits 3 s for that answer, and without one goes on unthrottled for a minute. With `--no-undo` too, each write gets 5 s. The dirty span
  is kept in the cluster either way, and a pin that lands late is removed as a paused leader's is.
- **Test.** `ThrottleIT.aLoadFromAnotherStoreGoesOnWhileItsOwnIsFrozen`.
