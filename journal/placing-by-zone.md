# Place a load by zone

## Problem

Shards that the target lacked went round its shards by alphabet, and the receiver then joined their zones. With `eu1` replaced by `eu2`,
EU data landed on `apac1`, which became an EU shard, so the balancer never corrected it.

## Options

Placing each range by its zone would fit any target, but a worker would then need routing and would write to other groups. Shards still
move whole, and the choice goes by the zones of which a shard really held ranges, not only those it was in: the two differ while it drains.

The hard case is a target with too few shards. Always refusing would break the commonest test of a backup, a restore onto a small new cluster,
where no shard belongs to any zone yet. So zones share a shard only if the target has no zones at all. Once it has one, the operator's
word stands, and `sh.addShardToZone` is how to overrule a refusal.

Taking shards in order of name fails on a smaller new cluster: two EU shards take both targets before the first US shard chooses. So each
zone's first shard chooses before any zone's second.
