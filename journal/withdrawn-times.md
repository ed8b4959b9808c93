# Withdrawn times

Wrong or damaged times had no way out of the window, and only a gap in the log could ask for a new image.

| Option | Verdict |
|---|---|
| A closed dirty span in the ledger | 0.1.0 honours it, but it has no collection, no reason and no open end, and its agents strip any field that we add. An open one also refuses backups, which are the cure |
| End the log's epoch | Needs no new record, and every release then copies the group. But the whole cluster has no window until that copy ends, hours later, for one collection's fault, and it cannot be reversed |
| **Versions of one list under `withdrawn/`** | Chosen. One more listing for each view, side by side with the rest. The price: a command of 0.1.0 offers those times |

The end of an automatic withdrawal is not stored. It is worked out from the images: the first that starts after the bad part. So no step
after a backup can be lost in a crash, and deleting that image opens the withdrawal again.

- Damage ends at any later image, as nothing can have been folded from an object that cannot be read. Wrong history ends only at a copy from
  the database, and compaction writes no base meanwhile: one that ended after the new copy would be chosen in its place.
- A report names a fixed "latest bad time". With "now", compaction failing on an old base every five minutes would ask for an image each time.
- Reversing keeps the report, with no times. Otherwise the next check would withdraw them again.
- A removed shard gets no image, so its withdrawal ends with its log.

The view refuses everything by default, and a reader narrows it to its own names. A check in each reader would have left the next new
reader offering them. At first damage was refused to every reader. That made one bad chunk cost every collection on every shard, where
before it cost only those that read it; checksums make trying safe, so a reader of some names now tries.

A running restore ignores withdrawals once it has been checked: a refusal in mid-switch would leave the cluster mixed.
