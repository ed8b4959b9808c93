# The log took a gap while the one member that had the entries restarted

Found by a model that wrote none of the code, by letting two oplogs wrap in a store outage, and keeping the third member down for 50 s as the store returned.

**Cause.** The holder waited 20 s for a member that it could not ask. A gap cannot be taken back.

**Fix.** It waits 10 minutes, and says so in an event. Removing the member from the group ends the wait. There has to be a limit, as nothing is logged meanwhile.

**Test.** `TailIT.itFindsNoGapUntilAMemberThatIsRebootingHasAnswered`.

**Still open** beyond 10 minutes, as `TailIT.norWhileOneIsAwayForLonger` shows. Waiting for ever would let one lost member stop every backup. The cure is to start the next epoch and fill the gap later,
but layers, bases and every reader take a log's slices to be in order of time. That was not tried.

No other length of wait is right either. What is written during the wait can be restored only if the member returns, so a longer one risks more than it may save, and no backup ends meanwhile.
Filling the gap under a second group of the same shard name would suit the window, which allows that for a reused name. But that group would have no image, and the config group cannot have a second.
So it needs a new stored format, and was not built.
