# One agent that lost the store held a rewind for 2 minutes

Found by a model that wrote none of the code.

- **How it showed.** One agent was cut off from the store during a rewind, and writes stayed blocked for 2 minutes.
- **Cause.** Its read counted as a wait that no peer could do better, and was tried four times for 30 s.
- **Fix.** Under the block a rewind's holder makes a small read every 3 s, and gives its lease up if one has no answer in 9 s. Timing the holder's own reads would take a large one on a slow link for silence.
- **Test.** `BlockedWritesTest.aHolderThatTheStoreDoesNotAnswerGivesWay`.
