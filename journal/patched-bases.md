# Must a small restore by files rewrite its shard's base?

**Problem.** The log has only a fill for restored documents, and its source is pinned until a base has them. A restore of 2 MB therefore read and wrote 600 MB, which is 730 GB for a full shard. Each such base also stays for a week.

| Option | Why not |
|---|---|
| A base for the restore's end that reuses unchanged runs | A run can be reused only if nothing in its range has changed since the old base. Scattered updates leave none |
| Wait for the next base that is due anyway | The seconds before that base would need the source for as long as they are offered, so the floor would stand still for days |
| Put the documents into the log as a layer | Undo, search and a standby would take them for clients' writes |
| **A base with the old one's start and runs, and the restored collections** | Chosen |

A base may hold images from any time between its `from` and its `time`, as a copy does. So the patch keeps the old `from`, and the same log is folded onto it, however much has changed.
That log has the fill, which a reader would follow. The format already says that a drop ends a fill. So the patch holds a drop of each collection just after its fill, and its catalog entry and documents at the restore's end. Only readers of this base see that.

**Gain.** In `PatchTest`, beside 6 MB of which a tenth changes every half hour, the base after a restore writes under a twentieth of the old one.
The classes of 58da9248 gave the same documents from such a store, before and after their own retention had removed the source and the old base.
On a real cluster, restoring 2 MB beside 75 MB wrote no large run, and `verify` of both releases found the store equal to the cluster.

**Where a whole base is still written.**

- After a full backup. `delete` in 0.3.1 removes an image's folder whatever else names its runs. So the first small restore after a full backup costs what it did.
  Raising the ledger's `leastWriter` would shut that command out. But an ordinary restore would then stop every older agent and command from writing to the store, for good.
  The sweep would also have to keep an image's folder for a base whose manifest it cannot read. This was not built.
- For a capped collection. Its documents' places are versions from before the drop, which the drop hides.
- After `--from`. Those times wait for a base with a later `from`.
- If the old base's log reaches below the floor. Its runs would keep deleted documents past their deadline.
- If what is added and what was dropped come to an eighth of the old base, as restores would fetch the dropped part for nothing.
