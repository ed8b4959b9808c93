# The log kept a gap that a returning member could have filled

Found by a model that wrote none of the code. Only one member's oplog outlasted a store outage, and that member was then away for 10.5 minutes. It came back with every entry, and the times were lost all the same.

**Cause.** The holder waits 10 minutes for an absent member, and then ends the epoch. Nothing looked again.

| Option | Why not, or why |
|---|---|
| Wait for longer | Nothing is logged meanwhile, and no backup can finish. The member may never return |
| Store the entries later, and move the epoch's end | An earlier release takes later slices for later changes. It would offer those times, and skip their slices until compaction has merged them |
| Store them later, and record the new end in a field of its own | Chosen. An earlier release offers none of those times. If it takes the log over it drops the field, and the gap is as it was |

**Fix.** An epoch that ends with a member unanswered keeps its position in an `archive/LatePart`. `log/AwaitedEntries` watches for a member that has that entry, and the holder then serves both epochs in turns of 5 s, on one chain.

Three things needed care. The stand-in for a lost link has the time of its place in the chain, so a reader of late times also heeds those up to the last late slice.
Late slices expired with the layer that took them in, which could outlast an erasure's date, so at first there was no filling after an erasure. They now get layers of their own, which expire with their own times. That costs one layer in each link for every half minute of filling. The source of a restore by files is not kept for an ended epoch, so filling stops there.

**Tests.** `FilledGapIT` and `LatePartTest`. `SlicerTest.aGapIsFilledBeyondARestoreByFiles` is an expected failure.
