# A quick partial restore missed a client that wrote every 2 s

Found by a model that wrote none of the code.

- **How it showed.** With no fault, a partial restore that took 5 s blocked nothing, discarded one acknowledged transaction and reported failure.
- **Cause.** Writes from before the restore do not count, as they may be the damage. This one prepared in under a second, which fell between two commits. A new leader, or one whose block had been lifted, began to count afresh too.
- **Fix.** If there was a write in the last 10 s, but none since the start, the leader waits until another comes or the 10 s have passed. A restore that has blocked writes once blocks them again.
- **Not chosen.** Counting the earlier writes would block the whole cluster for damage that has ended.
- **Cost.** Up to 10 s, only straight after a write to what is restored.
- **Test.** `OtherClientsTest`. The second block has no test of its own.
