# What one bad reply or object may cost

## The problem
One flipped bit in one download made compaction record a sound log link as lost, and the sweep then deleted its slice. One flipped bit in the newest ledger
version, the mark or a newest link made the whole store unreadable.

## Reading again
Checksums are known only above the store, so a retry inside the S3 client cannot see damage. `ObjectStore.reread` wraps the read and its check together, three times, and
clears what is cached. It does not wait between reads: a longer outage is survived by never making a loss final.

## A lost link
Waiting minutes before declaring a loss would hold up merging, and still be a guess. The stand-in is written as before, but is resolved on each read, inside `Manifest`,
so that every reader gets it. A link turned out to be redundant: its slices are the slots that the link before reserves and the link after does not, and the
running total of stored bytes proves the result.

My first version resolved every stand-in. That would have lost data in silence twice over. One written by 0.1.0 names only the last of several lost links, and one
written after a bucket is put back names a link that reads well. So only a new kind, which stands for exactly one link, is resolved.

## A damaged newest link
It reads as a link that committed nothing, so a takeover needs no special case. But its holder may still be running, and build on it. Had the merger passed it as empty,
its slice would have gone with no trace. So whoever merges or deletes insists on a sound tail. Only the adjacent link is used: an old seal would have made everything since into garbage.

## The ledger
The version before is not enough, because the lost one may have begun a dirty span. So the newest version has a spare. Keeping every spare took the simulated week to
29.90 MB against its limit of 29.50, so each write deletes the one before. With no spare, all times after the last backup count as dirty until the next.
