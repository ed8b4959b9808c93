# Read an image only at a time that no prepared transaction spans

## Problem

The outside checker found a done backup without an acknowledged cross-shard transaction's write. The older image plus the
log gave the right document; the new image gave the old one. The transaction had sat prepared for 5 s during a failover,
on the member that was being copied.

We had relied on a measured fact: a snapshot read waits for a transaction prepared at or before its time. That holds for
a `find`. A `getMore` on the same cursor does not wait, and returns the document as it was. The chunk was dated after the
transaction's commit timestamp, so the fold took the old document as the newer fact. No test had met this, because a healthy
transaction is prepared for milliseconds, and the test load's transactions touch only small collections.

`PreparedTransactionIT` now holds a decision back while the copy passes its documents. It failed before the change.

## Options

| Option | Verdict |
|---|---|
| Never use `getMore`; open a cursor for each batch | Right, but each new cursor in `_id` order repeats a document, which never ends for 16 MB ones. One shard's lag would also stop every other shard's copy. Not built |
| Step back to before the prepare only when a read times out | What we had, added for a lagging shard. It cannot see a read that does not wait |
| Always read at the majority point, or just before the oldest undecided prepare if that is earlier | Chosen. It costs two small queries every half second, and replaced the step-back |

The comparison that the tests use read through `getMore` too, so it could have been wrong in the same way. It now passes over
each collection once within a first batch before it reads it.

## Half a transaction through a router

A model that wrote none of the code twice read half a transaction through a 7.0.34 router, and asked whether `verify` could then see a false difference. Its reader used `getMore`.
With one shard's commits delayed by 0.2 s, 33 of 100 such reads were torn, and none of 100 that fitted the first batch. `verify` waits out prepared transactions before it believes a difference, and passed 8 of 8 times beside that load.
