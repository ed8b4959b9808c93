# Cluster time and the time of day

## The problem

One primary's clock, 20 minutes fast for a few seconds, moved cluster time there, where it stood still. A restore to a time of day in
between succeeded with 1 of 100 documents. Thirty days fast, it expired the whole week. Lag read 0, leases never expired, and 40 small
layers piled up in two minutes.

## Options for times of day

| Option | Result |
|---|---|
| Map them through each entry's `wall` | Nothing says which clock was right, shards disagree, and the fast clock's own entries have a wrong `wall` too |
| Compare with the agent's clock | It shares a host with the server, and agents' clocks are allowed to be minutes off |
| Refuse where time and `wall` are over 5 s apart, from the start of the leap before | Chosen. Backups and cluster times still work |

The entries that a fast clock writes itself look right. They show only as a leap with no entry in it, and an idle or leaderless group
leaps too. So a leap is remembered, and counts only if a later entry's `wall` falls inside it. It is in the log's state, as putting a clock
right usually restarts the holder.

The refused stretches were first in the log's state too. A holder of release 0.1.0 drops unknown fields, and the wrong times came back. They
now have their own sequence, `clocks/`, written before the link that would offer them. There is one for the cluster, so a reader makes one
listing and not 49. Writers contend only while a fast clock keeps running.

## Retention

A limit on how fast the floor rises needs a clock that survives a change of holder, and an agent's may be the wrong one. The store dates
every object, so the present is the earlier of cluster time and the date of the newest log link. Both must be fast to lose history.

## Layers

A merge was due when its span of cluster time was over. It is now also due at twice the usual number of inputs. Through a simulated day of
standstill there are under 60 layers, against 2,880.
