# Agents read for a command

**Problem.** An undo's plan read every shard's log of the span through the command, a computed 4 TB for 48 shards. `verify --time` read the whole cluster twice through it.

| Option | Outcome |
|---|---|
| Make the plan an operation | Rejected: a dry run would take the lock, and be refused during a backup |
| Leases and takeover | Not needed, as nothing is written. A share that exhausts one agent's memory would also go on to its peers |
| A row for each group; the command does what is left | Chosen. It needs no way to pass errors, since the command meets them itself, and works with no agents or old ones |

Agents see the rows in the reading that they make anyway, so an idle cluster pays nothing. Questions and answers are [sealed](bugs/operator-saw-ids.md). Either side gives up after 30 s without the other's heartbeat.

**Shares are ranges of ids, not shards.** A document can change shards within the span, so no shard's log can be judged alone.
A comparison by shard would read past the router, and so miss documents that are on the wrong shard.

**Transactions** span shares. Each share settles those that lie within it, and passes on its counts for the others, up to 1 MB. Beyond that the plan says that it has not seen them all. The undo's own result lists every one.

**What still bounds them.** Each share reads all of the span's records of transactions, which hold keys only. An undo's leader alone adds up the receipts.
The command compares every definition, and the collections under 4 MB. A capped or collated collection is one share. A share whose agent dies is read again from its start, by the command.

**The gain is not timed.** `TenantBenchmark 1 1200000 4 1` once met a limit of 215 s before it printed a plan. In two later runs on a busy machine nothing hung, and the time went into the set-up.
In one, the plan for 600,000 documents took 21 s and the undo 56 s, with an exact result. In the other, inserting the documents took 10.7 minutes, before `init`, and the rest of the set-up 33 s.
