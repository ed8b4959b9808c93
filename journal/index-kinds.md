# Writing text, geo, wildcard and collated indexes

## Problem

A restore by files left these kinds to `createIndexes`, which uses one thread and ends before the switch. On a shard of 750 GB that turns minutes into hours or days.

## Options

A prototype measured these on 8.0, in core-seconds for each GB of documents of about 1 KB, half of it prose.

| Kind | The server builds | The server lists the keys (server + client) | Servers build 8 slices | All in Java |
|---|---|---|---|---|
| Collated | 4 to 5 | 8 + 3 | 13 | 1.0 |
| `2dsphere` points | 6 | 7 + 3 | 14 | 0.9 |
| `2d` | 3 to 4 | 5 + 2 | 11 | 0.5 |
| `$**` | 80 to 101 | 26 + 8 | 87 | 11 |
| Text | 157 to 187 | 60 + 8 | 152 | 31 |
| Polygons | 180 to 211 | 177 + 3 | 217 | not tried |

Only the first column is bound to one core. Listing text keys took 75, 44, 26, 16 and 9 s a GB with 1, 2, 4, 8 and 16 requests at once.

Slices cost more than listing and need scratch space. Libraries in Java do not give the server's bytes: two Snowball stemmers differed on 33 and 62 of 53,372 words,
and collation keys of ICU 57 and ICU 75 agreed on 0.5% of strings.

## Choice

At first the server listed every key of text, geo and collated indexes (`KeyQuestion`), as typed values that our own encoder writes. That is still the way for any doubtful document. The usual ones now cost it little:

| Kind | Made here | Asked |
|---|---|---|
| Text (`TextKeys`) | Splitting and scores | Whether a character ends a word, and what term a word becomes, once each. All threads share a bounded cache. At most one word in 16 is learned, so text full of unique tokens goes to the server whole |
| Points (`PointKeys`) | The cell | A point within 1e-4 of a cell's edge, as a sine may differ in its last bit |
| Collated (`CollatedKeys`) | The key's shape | Each string of a batch, thousands as one key |
| Wildcard (`WildcardKeys`) | All, with the entries for array paths, which the server's answer lacks | A document with `1` and `1.0` at one path, where the server's unstable sort decides |

ICU4J lost for collations. It must be exactly the server's version, which is 57.1 from 2016 for two of the three tested builds and 75.1 for the third. Asking about strings suits any version.
It also lets the ordinary key makers run under a collation, which gave text ids, wildcard and partial indexes with no more code than a sort and a `$match`.

Keys that are made here take the form of the server's answer. So comparing them is one equality, done for each thread's first 16 documents and one in 4,096.
A difference leaves the index to the server. The sample goes by a document's checksum, so that members agree.

Asking about a compound wildcard index aborts 7.0 and 8.0. The one method that builds the expression refuses those.

**The agent asks, not the build.** Questions go over the pipe that the two already share. A connection from the build would need the login, its rotation and the certificates in a second process.
The price is that one pipe carries all the keys.

**All members must get one digest.** So an outage is waited out, a member that is down is replaced by the primary, and only the primary's refusal gives up an index.

**The answer has no multikey flags,** and without them queries give wrong rows and no error. `AskedKeys` works them out from the document and its keys, and witnesses make the server record them.
One case cannot be told from the keys: an array of shapes with no more cells than shapes. That index is left to the server.

## Timings

`scripts/bench-restore --size 5GB --cores 16 --indexes KINDS`, with one member, and the store and files in memory. One run each unless stated. Processor time is the agent's and the build's, without the server's.

| Extra indexes | GB | Seconds | core-s/GB |
|---|---|---|---|
| None, three runs | 5.0 | 11.7, 12.0, 12.6 | 15.4 to 16.4 |
| Collated | 5.0 | 17.1 | 24.6 |
| `$**`, before it held a document's keys back | 5.0 | 28.2 | 46.0 |
| Text | 5.0 | 38.9 | 86.8 |
| Text, when the server listed every key | 5.0 | 106.0 | 86.6 |
| Collated, point, `2d` and subtree, with `--erasure --store-limit 200 --outage 20` | 5.5 | 44.1 | 32.5 |
| Those and `$**`, text and polygon, with `--erasure --store-limit 200 --outage 360` | 6.6 | 521.6 | 120.7 |

Each passed its check: every document, one query through each extra index against a scan, and no index build by the server. The plain runs were made during the last one's outage, on the same machine.

Less its outage, the run with four extra indexes took 24.1 s, against a goal of twice the plain restore, or 24.0. The goals for processor time are missed: a collated index adds 9 core-s/GB (goal 2) and text 71 (goal 40).
Seven more runs were cut off by too short a time limit and gave no figure. With the four extra indexes, the check after the restore takes about three minutes.

## Profiled, and timed again

A build of 420 MB on three threads, on an overloaded machine, in core-s/GB over the plain build. Two runs each.

| Change | Before | After |
|---|---|---|
| Collated: thousands of strings as one key, and no map of them | 2.6 to 3.4 here, 2.5 in the server | 1.1 to 1.2 here, 1.4 to 1.5 there |
| The sort fetches ahead the entries that tie (text) | 46 to 51 | 47 to 49: no clear gain, though the sort's share of samples fell from 21% to 15% |
| Words compared as one number, and terms reused | | Not timed apart |

Before those, a text build's samples were 28% sorting and spilling, 26% splitting and scoring, 15% encoding, 15% merging and 5% reading back. No one part bounds it. These documents have 52 entries each.

[The timings](earlier-figures.md#costly-indexes) are single runs, on another machine than those above. The earlier store also lacked a mark, so each request was sent twice. So not all of the gain is from these changes.
Less its outage, the run with four extra indexes takes 18.6 s, against a goal of 20.8. A collated index adds 3.1 core-s/GB and the server's share (goal 2). Text adds 57, or 1.15 microseconds an entry (goals 40 and 1).

The benchmark now ends with the server's full `validate`. It takes one core, for an estimated half hour on 5 GB of all kinds. It passed on 100 MB with all seven kinds and an erasure.

## Every kind with the outage, again

At 31118b15, all seven kinds with `--check none --erasure --store-limit 200 --outage 360` took 514.4 s: 2.8 before the build, 508.3 in it and 3.4 after. The store shared the member's 16 cores.
The documents matched, and so did the plain indexes' counts. **Then the run failed,** because the member's oplog held a `commitIndexBuild`.

The check does not say of which collection, and the machine is gone. No server builds an index of that collection in 3.4 s, so it was probably of another, such as one of MongoDB's own.
That is a guess, and the first run with this outage passed the same check.

The check now prints the entry. Two runs at 4f28ea8d or just before it were meant to catch it, and both passed: the same command in 515.0 s, and 200 MB in 401.2 s on a busy machine. So the entry is still unexplained.

A run with `--check queries` at ea76ddc4 reached its limit of 14 minutes, and gave no figure. Generating the store, starting the cluster and comparing the documents take about a minute together, so it was probably in the queries.

**The likely entry** is that of `lsidTTLIndex` on `config.system.sessions`, which a shard builds five minutes after a cluster's start. It is logged as a `commitIndexBuild` only if a session is already in the table.
With no Cutline, and sessions refreshed in a loop, 2 of 4 new clusters of 8.0.23 had it. So the check now looks only at the restored database.

## Proof

`IndexKindsIT` compares entries, table formats and multikey flags with the files of 7.0, 8.0 and 8.3, for 33 definitions, and every key that is made here for 1,500 random documents in 8 languages. `WrittenKindsIT` restores each kind, queries it and validates every member.

It caught three mistakes before they were merged: one word hashed alike in every language, so that the cache lost it for ever; strings noted in a buffer that was then reused;
and the array paths of a wildcard index, which went missing under a collation.

For size, 966 MB with 31 indexes of every kind was restored into one member, once on each release, and on 8.0 with a heap of 512 MB. Its largest index had 6.8 million entries.
Each collection passed a full `validate`, and had its earlier `dbHash`. 48 queries gave the same rows by index, by scan and before the restore, and 20 text searches the same rows and scores as before.

## Left

- A stopped member cannot be asked, so its comparison of the witnesses' entries passes over the indexes that needed a server.
- A compound or descending wildcard index, or an ordinary one, is left to the server if a document of 24 keys or more has equal numbers of two types at one path.
- [A few collections are loaded](what-still-loads.md).
