# A restore's plan reads within a budget

## The problem

The plan is made on the operator's machine before anything is restored, so it is part of the recovery time. To place its samples it read the index of every
run of a collection or a log, on every shard. That computes to 2 million requests for 48 shards of 750 GB. It also took superseded versions for documents,
and once counted 63,001 for 50,000.

## The design

| Part | Before | Now |
|---|---|---|
| Sizes | On every shard, with the index of each run that a collection shares with a neighbour | From the manifests. Shared runs are opened only where they are over 5% of the collection, smallest collection first. Above 64 GB, on a collection's 4 fullest shards, and scaled by the size of each other shard's image |
| Counts and expiry | The first 8 MB, or 32 places found through every index | One sampler: places from the runs' first keys, on up to 4 shards, scaled by the stored bytes that they cover |
| Changes to rewind | 64 pieces a shard, found through every index | The same sampler, with 512 pieces in the cluster |
| Disk for files | Every shard | The 4 with the least to spare. Each shard checks its own before it builds |

Sizes, counts and expiry each have a `ReadBudget` of 10,000 requests and 128 MB. Beyond it a figure comes from the manifests alone, and is marked as an estimate.

## Measured

One generated shard in memory: 600,000 documents with random ids and 68 layers, cut into 34,496 tiny runs so as to have about as many objects as 750 GB has.
Requests are counted by the store. The runs are deterministic. The old figures are for finding the places only.

| | Requests before | Requests now | Answer before | Answer now | True |
|---|---|---|---|---|---|
| Size and a sample of documents | 34,772 for expiry | 361, of which 276 are for the size | 748,092 | 662,354 | 637,835 |
| Changed documents, as one of 48 shards | 7,291 | 153 | | 236,739 | 242,468 |

A plan for 48 shards of that size was not run, and neither was the scaling from 4 shards.

## What failed

- A place that reached only from one run's start to the next counted a twentieth of the documents. The size of so narrow a range is mostly the blocks that its ends
  cut through, one in each layer. A place now spans 16 starts, and half of the blocks at each end are taken off.
- With its ends exactly on a run's first key, that took off a block too many, and counts were 11 to 12% high. The ends now lie just after those keys.

## What still grows

Manifest pages, at one request for 128 runs: those of the measured shards, and of every shard's log since the time restored. Removing that needs sizes in a manifest's table, which is a change of format.
A collection that lies mostly on small shards, as with zones, is underestimated in a large cluster. That can make the choice of route worse, and nothing else.
