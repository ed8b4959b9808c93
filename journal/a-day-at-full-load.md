# 48 shards at 180,000 updates a second, with faults

## The question, written before any machine was borrowed
The faults that Cutline is built for have been tried one at a time, on small or quiet clusters. Members of two cores [took only 85,000 updates a second](the-curve-on-real-machines.md).
One machine cannot do better: 3,750 updates a second keep about 12 cores of a shard's three members busy.

1. Does the log keep up with 180,000 updates a second on 48 shards of three?
2. Under that load, does one backup outlast a holder that stalls for 40 s, a lost machine and a shard that is 30 s behind? Do the successors resume, and is the stale holder refused?
3. Does a restore by files to a second of that load, which loses a machine too, equal a snapshot read at that second?

The smallest cluster that answers: four cores for each of 147 members, and two for each shard's router, client and store. Three such shards try the scripts first.
