# A removed shard's late member stopped retention for good

Found by a model that wrote none of the code.

- **How it showed.** A member was down through a restore by files, and its shard was then removed. The floor never moved again, so erased documents stayed, and `delete` was refused.
- **Cause.** Only a group's own agents closed its rows of late members, and they alone counted the day.
- **Fix.** The leading group's agents close the rows of a shard that has left, and any row that is a day old. The second covers a shard that was rebuilt under its name.
- **Wrong guess.** The unit test passed and the real cluster did not. An agent ran the watch only if its own group had a late member.
- **Test.** `LateMemberWatchTest.theLeadingGroupFreesAllOnceTheShardHasLeftOrADayHasPassed`.
