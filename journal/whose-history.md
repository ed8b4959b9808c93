# Whose history a store holds

## The problem

A store knew its cluster by replica set id alone. A disk snapshot carries that id and the saved settings, so a staging copy took the log
from production every 12 s or so, and 26 of the next 27 restorable seconds were wrong. A restore on the copy found production's `mongos`
in the copied `config.mongos`, and dropped collections there. Old disks raise the same question from the other side: they must go on.

## Options

| Option | Result |
|---|---|
| Tokens: stand back if the store has a token that this lease table never issued | The copy has the lease table too, and outbids production. Production would stand back |
| Hosts alone | Misses a copy in another network, and says nothing of old disks |
| The oplog: does the leading group hold the stored log's last entry, by time, term and hash? | Settles the ordinary case with one read. It cannot tell a copy from old disks |
| The oplog, hosts, and watching the stored log for another writer | Chosen. A log that grows has a live owner. One that is still for 30 s has none |
| Mapping overlapping timelines, after a clock jump and old disks | Layers and windows assume one history for each cluster time. It takes two faults, so it is refused until that time passes |

## Decisions

- **Only the leading group has a record.** A shard belongs to whichever config group lists its hosts.
- **The watch needs no lease.** A first version waited inside the log job. A copy then holds a live lease, which is the one thing
  that a command can see without reading an oplog, and one misconfigured agent keeps the job from its peers. Now an agent that is in doubt
  claims nothing, and the leading group's agents put their conclusion in one control row.
- **Commands read no oplog.** The operator's role must not, and a command may reach only a router. They go by that row, by hosts, and by
  whether the stored log's holder has a live lease in their own tables. Failing that they watch the log for 6 s.
- **A take-over is refused while the log grows.** Letting it name a holder to displace gave a race in which both clusters seal the chain in
  turn, and one mistyped command on staging would stop production's backups.
- **The deployment's name is recorded only once every live agent has it.** Recording the first would stop the other 146 during a rollout.
  Tolerating agents without a name would let in any copy that forgets to set one.
- **The proof for a router is a new row.** Comparing config hosts is free, but a copy can have the same names.
- **A span that the lock has lost is closed only if every group's log has broken since it began.** Closing it whenever no dirty row exists
  is simpler, but if only the config group went back, the shards still hold the mixture and backups would go on over it.
- **Pins go by their name.** A flag on the pin would be dropped by 0.1.0, and would not free the pins that it left. Freeing every pin lost
  data in the simulation, whose reader pins without the lock.

## Cost

Counted, not timed: four store requests and three database reads at each job's start and every 20 s in each agent, a GET before each link,
an oplog read for each image link, two control writes for each router that is chosen, and up to 2 s at an image's end.

## A bucket put back between the look and the write

A writer looks for its last link and then writes the next. If the bucket goes back between the two, the chain has a hole. The simulation met that in 6
of 1,024 seeds. Readers fail on the hole, so nothing wrong came out, but the lost times stayed on offer when only full backups followed: a full backup
needs nothing earlier, and so listed nothing earlier. Deleting the link after a second look would close the hole, but a paused writer cannot tell a bucket
that went back from a sweep, and would delete a sound link. So every backup now lists what the last image and the log since need, and withdraws what is lost.

## Two faults that came later

**A sweep outlived the bucket.** Garbage was found in one round and deleted in the next. A bucket that was put back in between needed those objects again, and lost them. The simulation showed it once it
was told that a bucket which is put back may lose no time, unless a write or a sweep was under way at that moment. A round now deletes only what it and the round before both found.

**The driver remembers elections.** After a group's disks were put back, its primary had a lower term than one that the agents had seen, and the driver rejected it for ever. Our test of old disks had
no later election; the outside checker had. A client that has rejected its only primary for 15 s is now replaced. That is as safe as restarting the agent, since fencing rests on majority writes.

## Routers, shards and members of another cluster

A restore uses a `mongos` only if it shows a row that was just written to this config group, and a shard only if it names one of
this config group's hosts. A shard's agent does nothing if `config.shards` gives the shard's name to other hosts.

An agent whose member is split off from a live group, by `rs.remove` and a forced reconfig, does nothing until that member rejoins. It tells this from a disaster by asking the
members that were dropped. A shard's agent that restarts asks the members that have had agents. To back up the copy of a plain replica set, restart its agent and give it a store of its own.

Agents note a move in the store that was left. If that store is away at the move, they try every 10 s, and after a week every hour.
