# One ambiguous update among many made a done backup unrestorable

Found by a model that wrote none of the code, with an `updateMany` of 600 documents, of which one repeated the field.

**Cause.** A slice with over 500 updates that could be ambiguous looked at none of them.

**Fix.** It looks at them 500 at a time. The limit is now one of time, 2 s a slice, since a log that falls behind the oplog loses far more. Past that limit the fold still refuses the collection, and the self-check has it copied again.

**Test.** `OrdinaryWritesIT.oneSuchUpdateAmongHundreds`.

**Beyond 50,000 in one slice** it still looked at none. One transaction can hold any number, so a higher count would only have moved the limit. `NotedUpdates` now sorts them by key, on disk if need be,
and the slice is resolved in rounds of 50,000 documents with 2 s each. A slice of 70,000 small updates can therefore take 4 s where the member is slow.
Reading the code showed one more hole: of 500 documents, those that did not fit in one reply were passed over. They are now asked for again.
The tests are `TailIT.theLastOfVeryManyUpdatesIsLookedAtToo` and `soIsOneThatTheFirstReplyHasNoRoomFor`.

**Where there is no time to look,** [no backup is done](backup-done-over-ambiguous-update.md) before the group is copied again.

**Still open** for the times up to that copy. A log that is over five minutes behind finds no snapshot of the update's time, and the oplog alone does not say. See `TailIT.andOneThatTheLogReachesLate`.
