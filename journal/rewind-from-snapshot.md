# A rewind reads the primary's snapshot

**Problem.** An update is stored as a diff, so a rewind looked each changed key up in the image, at one 32 KB block a key. 10,000 scattered keys of 400,000 read
187 MB, more than the image's 178. From 250,000 keys on, that was done with writes blocked. The member still had every one of those documents: a snapshot read gave them for 58 core-µs each.

| Option | For | Against | Verdict |
|---|---|---|---|
| Store each update's earlier document in the log | No lookups for any reader | About ten times the log, always, and pre-images on every collection | Not built |
| Smaller blocks | No new source of truth | Worse compression, and still a request a key | Not built |
| The snapshot of the member beside the agent | Spares the primary | A secondary applies an ambiguous update otherwise than its primary did, and a sample would not find that one document | Not built |
| The primary's snapshot | It is what the outside judge reads. It brings in the pages that the rewrite needs next | Reads on a primary that serves clients | Chosen |

**What makes a snapshot the store's equal.**

- The primary's oplog holds the stored log's last entry, by time, term and hash. So they share all before it.
- It was elected before the time restored, and that is asked again after each read. This also rules out a restart. That matters, as a write to a member that runs alone
  has no timestamp, and so shows in every snapshot. The first idea was to compare the process's start with the time. That compares a wall clock with cluster time; the election's time is a cluster time.
- Its process has been up since before the image that the store's version rests on. Otherwise it [may have run alone before its election](bugs/rewind-trusts-the-snapshot.md).
  This does take the wall clock, so it counts only while the cluster's time is not ahead of the member's.
- No other restore, new copy or withdrawal lies between, and the collection has no erasure.

**The store stays the judge** in two more ways. Two random documents of each batch of up to 2,500 are compared with it, and one difference restarts the survey from the store alone.
A survey from the start also reads the rewind's own writes, so it mends what an earlier round took from a bad snapshot. And the snapshot alone never decides that a document
did not exist: the log must begin with its insert too. Asking the store about every absent key would have read each run's key filter for random ids, a computed gigabyte at 750 GB.

The sample finds a snapshot that is wrong throughout, and not one wrong document. If the primary already differed in a changed document from the member that was copied, before that image, the rewind gives the primary's.
Removing the snapshot was tried for that, and undone. With differing members a rewind leaves untouched documents as they are anyway, and it cost 187 MB of reads against 14.

**Ids.** The log has only an id's sort key. A query needs no more than an equal value, so `KeyValues` reads back whole numbers, strings and documents as well, and checks each by encoding it again. Any other key goes to the store.

**Result.** Those 10,000 keys now read 14 MB, as much as 10,000 neighbours did. That includes the rewind's own writes, which are stored and read back for the proof.

## Timings

One shard of two members with 4 GiB of cache each, agents of 2 GB, a snapshot window of 1,800 s and a store with no delay. Every process shared 8 cores of an AMD EPYC, while three other such runs
used its other 24. Every second document was updated. One run each, and each matched its snapshot. The megabytes are all that the store's process read, uploads included.

```sh
java -Dmembers=2 -Dcache=4096 -cp target/cutline.jar:target/test-classes cutline.restore.RecentMistakeBenchmark 2300000 1150000 rewind
```

| Documents rewound | From the store (1a4a85b5) | From the snapshot (e5ed2405) |
|---|---|---|
| 115,000 | 16.4 s, under 11 blocked, 229 MB | 14.2 s, under 10 blocked, 189 MB |
| 1,150,000 | 87.0 s, under 82 blocked, 2,839 MB | **91.1 s**, under 69 blocked, 1,955 MB |

The larger run was no faster, and missed the goal of 90 s. Dense damage and a near store are the store's best case, as one block gives 16 of the documents, and the rewrite takes most of the time either way.
What moved is the block, and the image is no longer read. The gain should come where as many documents are scattered over 750 GB, whose lookups alone took 149 s for 2.25 million.
That has not been run, and nor have reads ten minutes back or from a cold disk.

## What bounds the rewrite

On a busy machine, a rewind of 200,000 documents cost the primary 155 core-µs for each. A third of that was in its eviction threads, and the largest single function was Snappy's, at 11%. The agent that also held the log took about 110.

| Tried | Result | Verdict |
|---|---|---|
| 20 transactions at once, and not 8; two members on 16 cores, three runs each | 16.0 s (14.0 to 17.0) against 17.0 (13.5 to 20.0) | Within the noise |
| On two bare servers, 30,000 documents that stay in the cache: replace each | 75 core-µs on the primary, 54 on the secondary | As today |
| The same with `$set` of the one changed field | 40 and 38 | Not built |
| The same with one `$replaceWith` pipeline for a batch | 46 and 52 | Not built |

The last two would spare about 30 of the 155, and most of the rewind's own log. But they are logged as differences, so the proof would have to fold each document again, where it now compares bytes.
And with scattered damage each document costs a page, however it is written.

At commit 5cdd406b, one member on 8 cores rewound 11,500 documents in 3.8 to 4.9 s (five runs), 115,000 in 10.8 and 1,150,000 in 73.0. The 91.1 s above had two members on those cores, so this shows no gain.
A run of 2,250,000 had no result within its 285 s, which included making the data.

## What the store still answers

The store still answers for a collection that is clustered, renamed, has a collation or had an erasure, and for ids other than whole numbers, strings, ObjectIds,
binaries, dates and documents of those. It also checks a sample. If that differs, the shard starts again from the store alone, and `events` says so.
