# One record from a week of layers

## Problem

`get` should answer in 2 s, cold, with 20 ms of store latency, and `history` should list what users saw rather than what each shard did.
A document's shard is not known from its id, and a migration looks like an insert on one shard and a delete on another.

## get

It is the restore's own view (`ClusterAt`), loaded lazily, so the two cannot disagree. Figures are from `GetBenchmark`: three shards with
168 layers each, a million documents, on a shared machine with a load of 50 to 110 on 32 cores. Trust the requests, not the times.

| Version | Requests | p95 |
|---|---|---|
| Every shard's catalog in turn, then every shard's keys | 1,240 | 3.4 s |
| Catalogs side by side | 1,233 | 2.9 s |
| Also only the owner, where the shard key is made of `_id` | 638 | 3.2 s, at a higher load |

I expected latency to dominate. It is CPU: one run with about 640 requests used 3.7 s of it, against 1.2 s for `list`. So the count of
requests is what matters, and that is one manifest and one index for each layer on each shard. The goal is not shown to be met. What
would cut the count is in the layers, and was not tried (see [manifests.md](manifests.md)): keeping a small layer's only run in the layer's own record, or a tier of days.

Skipping `config.chunks` when only one shard has the id was rejected: that copy may be an orphan of a deleted document.

## history

Building the cluster's view anew at each change would be simplest, but it costs a whole `get` per version. Instead each shard's states
of the id are merged by time, and the view is rebuilt only when the routing tables or the collection's catalog entry changed in between.
A version is reported when the owner's bytes differ from the last ones reported, which hides migrations without recognising them.

## Ids

`42` could be the number or the string. Trying both would be friendlier, but a script asking for a deleted 42 would be handed `"42"`.
So valid JSON means exactly what it says, and the other reading is only suggested. Bare hex and UUIDs are not JSON, so both readings count.
