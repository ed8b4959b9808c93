# Fold the log outside the database

## Problem

A restore to a second needs the log since the last image. A shard takes 3,750 writes/s, so an hour is 13.5 million
operations. The usual way is to load the image and send the log to `applyOps`.

## Options

The replay figures were measured before the product was written: MongoDB 8.0.23, small `$v:2` updates over 200,000 cached
documents, one shard of three on 8 busy cores, single runs.

| Option | Operations/s | An hour of one shard's log takes |
|---|---|---|
| `applyOps`, one operation a command, default write concern | 290 | 13 hours |
| The same at w:1 | 590 | 6.4 hours |
| 1,000 a command, one connection | 4,700 | 48 minutes |
| 1,000 a command, four connections | 7,600 | 30 minutes |
| Fold outside the database, from merged layers (measured later, in the product) | 240,000 or more | Under a minute |

## Choice

Fold. Even the best replay runs at twice the rate at which the log was written. Replay also passes through states that
never existed, which unique indexes reject, and it cannot answer for one document without a whole cluster to replay into.
With a fold, restore, `get`, `export`, `verify` and compaction are one function.

## What it costs

Cutline must know what every oplog entry means: diffs, transactions and each DDL command. The server would have done that
for us. So the diff applier and the catalog fold are tested against real servers of each supported version, `verify`
compares the fold with a live snapshot, and an entry that is not understood ends the log's epoch instead of being skipped.

Effective time matters. In the measurements that preceded the product, folding by a commit entry's own time matched a
snapshot read at 496 of 763 times. Folding by `commitTimestamp` matched at all 763.
