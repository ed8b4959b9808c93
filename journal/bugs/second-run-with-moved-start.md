# The same undo line with a relative start wrote the damage back

Found by a model that wrote none of the code.

- **How it showed.** A job set a price to 0, and somebody mended it by hand. `undo --since '45 seconds ago'` left it alone, rightly. The same line 20 s later set it to 0.
- **Cause.** A second run kept the first one's end, but its start had moved to between two writes that cancel out.
- **Fix.** A start that has moved into the first span is refused, with the times that repeat the first run.
- **Test.** `UndoRequestTest.aStartThatHasMovedIntoTheFirstSpanOrRunIsRefused`.

Taking the first run's start instead would spare the refusal. But a later start may be meant, as after a `--reverse`, and then writes would be taken back that nobody named.
