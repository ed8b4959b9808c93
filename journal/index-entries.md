# Index entries, byte for byte

## Problem

A restore by files that leaves its indexes to the server loses most of its gain: the server reads the whole collection
again on one core, at about 5.5 µs an entry. So Cutline writes the entries, and must write exactly the server's. A wrong
key loses documents from queries, and wrong type bits make a covered query answer `-5.0` for `-5`. `validate` notices
only some of that, so it cannot be the test.

## The rule: certain, or left to the server

Options and key kinds are on an allow-list, so one that a later release invents is refused by name. Some doubts show
only in a document. Those give up that one index, and the others go on.

| A document has | Why its bytes are not certain |
|---|---|
| 24 or more keys in one index, of which two are equal but differ in type, as 1 and 1.0 | The server sorts the keys and keeps the first of equal ones. From 24 on its sort is not stable |
| An inexact decimal between 5E-324 and 3E-308 | The server scales it by rounded 34-digit constants. Nobody stores such values, so copying that earns nothing |
| An array inside an element that the path takes by position (`a.0`) | Whether it is expanded depends on the index's other fields |
| `undefined` where a partial filter compares with null | 7.0 says that they are equal, and 8.0 that they are not. A group may have members of both |
| Text under a collation | See below |

Passing the target's version to the build would settle the fourth. Giving up instead keeps the files the same for every
member, and a build independent of its server.

## Options for the encoder

| Option | Verdict |
|---|---|
| Translate the store's sort key, which the fold already has for `_id` | It has the same order but no types, so it cannot give type bits. It would save part of 0.06 core-s/GB |
| A general encoder, and beside it a quick one for plain top-level fields | The logic twice, and the rare path is the one with the faults |
| One encoder over offsets, after one walk that finds the top-level fields of all indexes | Chosen. It met the goal of 0.4 core-s/GB as first written |

`IndexEntriesBenchmark`, one thread's processor time on shipments of 1 KB, two rounds on a busy machine:

| Indexes besides `_id` | core-s/GB | Bytes allocated a document |
|---|---|---|
| None | 0.06-0.09 | 0 |
| A string; an int and a descending date | 0.22-0.30 | 0 |
| A path through an array of three, and a string | 0.58-0.96 | 0 |
| Hashed | 0.27-0.43 | 32 |
| A decimal price | 0.33-0.35 | 0 |
| Partial, with two conditions | 0.23-0.40 | about 200 |

A decimal of up to 15 digits needs no big arithmetic: one division, and a fused multiply-add for the sign of its error.
An array's duplicates are found by a hash table as they are made, so nothing is sorted twice.

## Kinds that stay with the server

**Collated text.** A pinned ICU for Java looked like the answer. But the key for `x` under `en`, strength 2, was `58 01 05`
on the 7.0 server under test and `57 01 05` on the 8.0 and 8.3 ones: it depends on the library that the server was built
with. A collation changes nothing in a key but text, however. So an index with one is written for as long as it meets
none, and a collection with a default collation and ObjectIds no longer has to be loaded.

**2dsphere, even for points.** The key is a cell of about a centimetre, found through `sin` and `cos`. One bit of difference
between two maths libraries moves about one point in ten million to the next cell (computed, not measured). At our size
that is certain to happen, and giving up at each doubtful point would give up every large index.

**Text** needs each language's stemmer and stop words, exactly.

## The filter matcher

Partial indexes need one, and so do commands that search the past. It is compiled to predicates over raw bytes, and
refuses by name what it does not know. Regular expressions are refused because Java's are not the server's.

The first version compared values by their sort keys. That passed 3,000 seeded filters on all three servers, and failed 6
of 20,000 with another seed. All six compared a whole array whose elements had odd names. An index key leaves those names
out, as the sort key does, but a filter compares them. `ValueOrder` now walks arrays itself.

## Proof

`ServerKeysIT` inserts seeded documents into 7.0, 8.0 and 8.3, under 26 index definitions, and compares the servers' files
and catalogs with our entries and multikey paths. The documents have every BSON type, numbers from each type's whole
range, repeated fields, arrays with named elements and text that is not UTF-8. The same comparison with 100,000 documents a
server, in plain and in clustered collections, found 15.6 million entries equal and none different.

## Time series

A bucket is a clustered record like any other. The catch is what the server learns while buckets are inserted, which
written files would not tell it. Each makes a shortcut of its queries unsafe.

| It learns | After a restore by files |
|---|---|
| A bucket mixes types in one field | Nothing would set the catalog's flag, so the collection is loaded |
| A time lies outside 1970 to 2038 | At startup the server looks at the highest bit of the last bucket's id. That finds 1902 to 1969 and 2038 to 2106. With a time that it would miss, the collection is loaded |

One run each of `restore --only`, on a replica set of one member. The machine was overloaded about sixfold, so these show
little more than that both kinds come back right at this size: `dbHash` was the same after every run.

| Collection | Files | Load |
|---|---|---|
| Clustered, 590 MB, two other indexes | 18.3 s | 30.7 s |
| Time series, 218 MB of buckets, two indexes | 13.0 s | 10.8 s |

The time series lost. Its buckets are large and few, which is a load's best case, and files pay for a restart whatever
the size. Where the two cross was not measured.
