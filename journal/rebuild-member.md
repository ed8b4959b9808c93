# Rebuilding one member

**Problem.** Among 147 members a disk dies every week, and an initial sync of 750 GB takes many hours, reads all of it from a member that serves clients, and builds every index again.
A trial by hand had seeded a member from the store on 8.0 and 8.3. It left open how such a member is kept from an initial sync, and how it joins safely. [The manual](../docs/rebuild-member.md) has what was built.

## How the empty member waits

| Option | Verdict |
|---|---|
| It stays in the configuration, and the agent builds beside its initial sync | Not built. The primary bears the sync anyway, and the disk needs room for both |
| It stays stopped, and a command fills a folder, as for the config group | Not built. Nothing would resume that command, its options would have to be typed again, and the member would vote and answer at once, many minutes behind |
| **The operator removes it first** | Chosen. It is then as uninitiated as the members of a lost shard, so the same loop, folder and opening serve it. It comes back as a new member, hidden and without a vote until it has caught up |

The price is that its priority and tags must be set again, and that the leader needs the right to reconfigure.

## Where it begins

Its oplog has one entry, so no transaction may be open there. In the trial 20 to 48% of entries were such. The entries of an unprepared transaction follow each other, so any entry that is not a command lies outside them.
Prepared ones are tracked through half a second of the oplog, beginning with those that `config.transactions` showed meanwhile.
Giving the member the entries since the oldest prepare would serve a shard that is never quiet. It was not built: the store applies a transaction at its commit time, which can lie before the entry that the member would then replay.

The store lacks the server's own tables, and a snapshot lasts five minutes, so they are copied to files first. That also fixes the time across a killed agent.

At first the pre-images were copied too. The member deleted them within seconds, as they were older than its oplog.

An insert into the oplog gets an `_id`, which changes the entry's hash. A log that had stopped at just that entry would take the member for another history, so `LogPosition` leaves a leading `_id` out.

## What was tested

`MemberRebuildIT` kills the agent during the build, under transactions, migrations, pre-images, a capped collection and a time series, with logins. It compares every table of every database with the primary's, and then makes the member primary.
`scripts/check --opening rebuild_member` does it under the usual clients, with a random fault. It has run once, on seed 2 with 8.0, with no violation. The test has passed on 7.0, 8.0 and 8.3.

## What remains

1. One member builds everything alone, and reads every block back. Its healthy peers could build a share, as they do in a restore.
2. The member's documents are trusted as a restore's are: a second fold checks the build, but nothing compares them with the primary's.
3. Members of the config group and of a plain replica set are refused.
