# Odd documents and their indexes

## Problem

A build gave an index up at the first document that it was unsure of. The server then built all of it on one core, before the switch: a computed 2 to 31 hours for 750 GB.
A model that wrote none of the code found four ordinary causes by restoring such shapes. Every other place that gives an index up was then read too.

## Equal numbers of two types

`[5, NumberLong(5), …]` makes one key, and the server keeps whichever its sort leaves first. From 24 keys on, that sort is not stable.

| Option | Verdict |
|---|---|
| Ask the server about that document | It was the plan, and what wildcards did. But the server's expression takes no descending field and no compound wildcard, and their keys sort in another order. It also costs a round trip where every document is like that |
| **Make the server's moves** | Chosen: `index/ServerSort`. The threshold of 24 pointed to Boost's pattern-defeating quicksort, and the first try matched |

`ServerKeysIT` and `IndexKindsIT` compare 7.0, 8.0 and 8.3's files for arrays of up to 960 numbers, in random, sorted, reversed and nearly sorted order, under ascending, descending, collated and wildcard indexes.
The first small document that takes the sort is a witness, so a member whose server sorts otherwise refuses the files. The quicksort's last resort, a heapsort, is not copied: an array that reaches it still gives the index up.

A build with an index on 30 prices took 28 core-seconds a GB with no such document, and 32 with nothing but. That is one run each.

## Large witnesses

Witnesses travel through the control tables, so none could be over 64 KB.

| Option | Verdict |
|---|---|
| Cut the document down to its arrays | It would be inserted into staging, and so be in the oplog. Today every logged witness equals the document that the files hold, and nothing has to know that it is one |
| Raise the limit, within a budget | Members must give up the same indexes, so the budget would go by the collection. Many collections of large documents would still miss it |
| **Name it, and let the holder read it from the store** | Chosen: `filebuild/LargeWitness` |

A holder of an older release inserts no large witness. Each member's check of the flags then refuses the files.

## Array paths

A wildcard index has one entry for each path at which there is an array. All threads shared one set of those, of at most 1 MiB. Now they are ordinary entries: each thread remembers a few and emits the rest again,
and the merge drops repeats and takes them off the index's sum.

## The others

| Cause | Now |
|---|---|
| An empty name, or one that begins with a dollar, under a wildcard | Written. The servers treat them as any other name |
| An array inside an element that a path takes by position, as with `a.0.b` | Written. If the element itself is the array, it is one value and not multikey |
| An array of shapes whose cells overlap | The server is asked about each shape of that document alone |
| The few that [the manual](../docs/indexes.md#who-makes-the-keys) lists | Left, as no application's ordinary data has them. A drill records them, for `doctor` and the plan. A sample would miss the one document that it takes |

## Figures

One restore by files each, of a group of one member, on an overloaded machine. Each was exact and passed `validate`, and no server built an index.
The earlier costs are those that the finder measured, mostly as the slope between two sizes.

| Data | The server before, core-seconds a GB | The server now, core-seconds for the whole restore |
|---|---|---|
| 100 MB, one document with 5 twice | 147 | 1.9 |
| 39 MB of documents of 195 KB | 51 | 1.5 |
| 94 MB with 60,000 array paths | 51 | 1.8 |
| 98 MB, one multikey document of 70 KB | 9 | 1.8 |
| For comparison, 97 MB with no index but `_id` | | 1.4 |
