# What checks a stretch that was built once?

**Problem.** Each member used to fold and build everything, and the three digests had to agree. That catches any fault of one machine's memory or processor.
Once members [share their stretches](stretches.md), the digests are sums of the same results, and show only that nothing is missing. In a prototype one flipped bit in one fold reached all three members, and their digests agreed.
Three builds never caught a bug in the code, as all run the same.

| Check | Cost | Catches | Misses | State |
|---|---|---|---|---|
| Sum or checksum data [wherever it waits](bugs/data-waits-unchecked.md) | None that we could measure | A flip in the read-ahead, a sort, a page, the wire or the disk. That is most of the memory | A flip in unpacking, the fold or making a key | Built, with planted flips |
| The builder unpacks each leaf and compares it, and receivers compare checksums | 15% of a build, once in place of three times | A page that was compressed wrongly | The same | Built |
| A second member repeats one stretch in 32 | 3%, computed | A machine that errs often | A single flip, 31 times in 32 | Built. A result's sums of documents and entries leave out record ids, so two results can be compared |
| The fold that writes the next base sums the same stretches | Little, as that fold runs anyway | Any wrong document, unless its builder folds it again and errs alike | Wrong index keys. And it comes after the switch, so it can only raise an alarm | [Built](second-fold.md), with one sum for each collection |
| A second member folds everything and sends only sums | A third more processor time and twice the download, computed | Any wrong document, before the switch | Wrong index keys | Rejected: the store's link is what bounds a large cluster |
| Every stretch twice | 13.7 core-s/GB in a short run of the prototype, against about 12 for building alone | Any flip | | Rejected: nothing is gained |
| Three independent builds | Today's | Any flip | | Stays as an option, and is what a group does after two results have disagreed |

A duplicate in a unique index fails a restore, so a member that may hold a peer's stretch first builds everything again alone. Building only that index's stretches again would be quicker, but a duplicate that then vanished would leave every other stretch in doubt.

**Which stretches are repeated.** A set that the plan fixes gives no repeat when the member that should make it is dead or slow. So each member counts what it has pulled, and owes one repeat for every 64 in a group of three, rounded up.
It repeats the stretches that follow its own share, as its reader can go on to them with no new requests. That pits its own last minute against its neighbour's first. Repeats spread over the whole build would each need a reader of their own, with a request for every layer.

**A disagreement that comes late.** A finished build that holds pulled stretches listens until its peers have finished too. On a doubt it deletes its files, and leaves a mark that makes the next process build alone.
The group's digest is fixed by then, so if that was wrong no member can match it, and the collections are loaded. Making each member wait for its peers' repeats before it reports was rejected, as the slowest would hold all.
A member that has been swapped hears nothing. It is not swapped while a peer in reach lacks its stretches, but it can be during that peer's last repeat. The second fold is then the only check left.

**A member that cannot repeat.** If its builder has done nothing but wait for the store for 5 s, it leaves its repeats to a peer that holds the same batch and has passed a repeat in it. With no such peer it waits, as nothing would have been checked.
At first any 5 s without a finished piece counted, and on 48 shards one member that was only slow made no repeat.

| Planted | Test | Result |
|---|---|---|
| A flip in a store's block while it waits, or in a sort's buffer | `DamagedRunTest`, `ExternalSortTest` | The block is fetched again, and the sort fails its sum |
| Flips in what a peer sends, also in its bulletins | `SharedBuildTest`, `TableFileTest` | The stretch is refused and built again. The files are right |
| One member folds one document in a hundred wrongly | `SharedBuildTest` | The first repeat disagrees. The other two build alone, and their files are right |
| Two members err alike, and finish before the third | `SharedBuildTest` | The third's repeat disagrees. The one that had pulled deletes its files, and builds alone |
| One bit of one document, in a stretch that nobody repeats | `SharedBuildTest` | All three digests agree and are wrong. The second fold names the collection |
| One member swaps two unique keys, and only one of the two stretches arrives | `SharedBuildTest` | The receiver meets a duplicate, builds alone, and succeeds |

**What the promise says.** By default a single flip inside a processor, or in data that is in use at that instant, can reach all members of a shard. A wrong document is reported when the next base is written, and a wrong index key is not.
A load has the same exposure for keys, but only on one member.
