# The write block came back after a restore said done

Found by a test that failed now and then: a client's write in the set-up of `FailedRestoreIT` met `UserWritesBlocked`.

- **How it showed.** Some seconds after done, writes failed for up to 5 s. The events had "corrected the write block" twice. No process had frozen.
- **Cause.** The agents look at the block every 5 s. If they looked while the leader's request was on its way, they saw a block that was needed and not set, and sent
  a second request. A short restore could lift the block before that one arrived. To prove it I held the leader's request for 7 s and any second one until done:
  there were two requests, and 195 writes failed. Two agents could double a lift in the same way, which could then reach the next restore's switch.
- **Fix.** An agent puts a needed block back only if a lift of ours is unanswered. It sends nothing while the latest request asks for the same and has had under 30 s.
  It also leaves the list alone meanwhile: without the late block that it undoes, a lift would pass for a late one itself. After a correction it looks again at once.
- **Cost.** If the agent that sends a correction dies just then, the next waits up to 30 s.
- **Test.** `WriteBlockTest`.
