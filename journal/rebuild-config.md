# Rebuilding the config group

**Problem.** A lost config group stops the cluster, and the only way back was a new cluster: 147 nodes and 36 TB at full size, to recover some megabytes. A trial by hand without logins had shown that
the group can come back alone, with its routing taken from the shards' caches. [The manual](../docs/rebuild-config.md) has what was built.

## Who does the work

| Option | Verdict |
|---|---|
| The agents, as for a shard | Not built. They take orders, leases and the lock from the lost group, so this needs a second channel, and a second fence, through the store |
| The command, through empty members that it initiates | Not built. The group would answer routers while half filled, and with a new replica set id and term 1 |
| **The command makes one folder, and the operator copies it** | Chosen. It writes nothing but that folder, which appears by one rename. So there is no state to resume and no lock to take. The price is a copy by hand |

The history goes on by the existing path: the log's holder does not find its last entry, ends the epoch, and the agents copy that group alone. Mending the log, as for a shard, would save only that small copy,
and would make the command a writer to the store.

## Logins

Users and roles are in the log. The keys that sign cluster times are not, and routers and shards hold them in memory for months. A server fetches only keys that expire later than its newest.

| Option | Verdict |
|---|---|
| Let the new group make keys | Kept only for a store that lacks them. Old and restarted servers then sign with keys that the other side does not know, so everything must restart |
| Log `admin.system.keys` like the users | Not built. A collection would enter an epoch whose image lacks it, and older agents would log without it |
| **The config group's agent notes the keys in the store** | Chosen. The agents' role could read them already, and a key exists three months before its use |

## What the group did after its log's end

The trial took the newest cache and stopped there. That is right only if a cache exists, and some commands fill it lazily. So the result is checked against two other sources.

- Every collection that a shard has created or renamed since must have routing, or be on its database's primary shard.
- Every migration that a donor has recorded as committed must show in the routing, unless a later one took the range on. So must an undecided one whose recipient has let writes in again, or has a half-written cache.

DDL commands are found by their coordinators' rows in the shards' oplogs. Only kinds whose whole effect follows from the shards are accepted, so a later release's new command is refused.
A command that is stuck is accepted only in its first phase, because the shard would not repeat a lost write of an earlier one. That covers what is sent during the outage.

A migration that committed on the config group alone is harmless while its recipient keeps writes out, as the donor decides by what the new group says. Once the recipient has let them in with no stored routing, [it is refused](bugs/config-rebuild-test-raced-the-recipient.md).
A router may have seen that commit, so every chunk's major version is raised by 1,000.

## What was tested

`ConfigRebuildIT` has logins. Its lost seconds hold a migration, a split, two new sharded collections, a new database, a rename and two drops, and the group dies just after it has committed another migration.
The command is killed once. It has passed on MongoDB 7.0, 8.0 and 8.3. `RoutingMendTest` has the refusals.

With the keys deleted from the store, on 8.0, a client that alternated between two routers had no error in 40 writes until one router restarted. Then 19 of 40 failed with `KeyNotFound`, and none once both had restarted.
The same trial saw a config shard and a copy of the store refused.

`scripts/check --opening hourly,rebuild_config,auto` loses three members under transactions and migrations, kills a shard's primary meanwhile, and kills the command once. It has run three times, on seed 1 with 8.0 and no logins.
No write was lost, no shard was copied, and the history was exact. **The first two runs broke `COMPLETES` in the next step:** that restore had not ended after 6 minutes of random faults, at a load average of 200 to 300 on 32 cores.
My guess was the new group's default election timeout, so the step now puts the old settings back, but the second run failed alike. So did a control with a backup in place of the rebuild. Their logs were not kept.

The third run, at a load average of about 145, had no violation in 84 faults. Its restore, a rewind, took 334 s of the 360 that are allowed, and its logs show why.
It met 59 faults, and at least one was under way in 298 of those seconds. It had ten leaders, and each went on from the round that the last had reached, so none was stuck and no finished round was repeated.
A round needs every group, the store and the router. Faults come by the clock, while elections, restarts and rounds take longer on a busy machine, so fewer rounds fit between them.
That is the likely cause of the earlier failures too, and neither the system nor the limit was changed. The control took 162 to 165 s in four other runs, with six or seven leaders.

## Time

`scripts/test --only ConfigRebuildBenchmark` has 300,000 ranges on two shards, with logins, MongoDB 8.0 and one member in each group. A range moves in the lost seconds, so all ranges come from a shard.
The clock starts at the loss, and so includes the 35 s of silence, which will have passed before an operator begins. Both runs shared 32 cores with other work, at a load average of 120 to 270.

| Seconds after the loss | First run | Second run |
|---|---|---|
| The plan is shown | Not taken | 51 |
| The folder is made | 101 | 85 |
| The group has a primary | 103 | 87 |
| A restarted router has counted every document | 114 | 99 |
| A backup is done | Not taken | 114 |

In the second run the command took 20 core-seconds and 1.1 GB, and its private `mongod` about 10 core-seconds. The goal was two minutes, so nothing was tuned.
The one migration and `checkMetadataConsistency` that follow took some minutes more. The likely cause is that each shard stores all 300,000 ranges again under their raised versions. That was not measured.

## What remains

1. `movePrimary`, a finished reshard and `refineCollectionShardKey` in the lost seconds are refused, although the caches would often prove them.
2. A shard that was added in the lost seconds is noticed only if another shard has heard of it.
3. A drop or rename that is past its first phase is refused. Each phase would need its own proof.
4. Untried: x.509, TLS, an encrypted store, a standby that follows this store, change streams across the rebuild, and a group that is lost while its store is lost too.
