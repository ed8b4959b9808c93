# The write block against prepared transactions

## The problem
The outside checker let clients commit cross-shard transactions during a restore, and the whole cluster stopped for good, reads too.
`setUserWriteBlockMode` asks each shard for its global lock. A prepared transaction holds a share of that lock, and its commit queues
behind the request. A failover does not help, as the config group asks again. With 24 such clients on three shards it happened at the first
try on 7.0.34 and on 8.0.23. I had expected 8.0's separate lock for transactions to prevent it; there the commit queues on that one.

## Options

| Option | Verdict |
|---|---|
| End the waiting request, and let the config group repeat it | Needed, but not enough. Under steady load every repeat meets another prepared transaction, and the pause between repeats doubles |
| Make new transactions fail by a server parameter | Not built. A leader that died would leave it set, on members that may be out of reach |
| Write the block's own document on each shard first | Not built. It is internal, and a mistake there could stop a primary |
| Queue a shared lock on each database behind an idle transaction of ours | Chosen. Writers queue behind it and commits do not, and it ends with the session |

The queue is set up before the block is asked for, and only if some transaction is open. Ending the request is for what that misses:
a long DDL command before the block, or a leader that died. `dbHash` is the only harmless command that I know to take such a lock, so the restore
role needs it.

## Figures
`BlockingUnderLoadIT`, with logins, on a busy shared machine. Drained beforehand, the block took 0.12 to 0.24 s. Starting from a
cluster that was already deadlocked it took 3.3 to 4.7 s, of which the test waits 1 s and the drain wastes 2 s. That is 24 blocks, half
on 7.0.34 and half on 8.0.23.

## Wrong guesses
- I first queued only after ending a request. The config group's first repeats come within milliseconds, so my own commands were stuck
  behind the next one. They now run beside the loop that ends requests.
- With logins, 7.0 still hung now and then, with Cutline's commands stuck before they had begun. As far as I can tell, each step of the
  block ends with a write to `admin.system.version`, which empties the shard's cache of users, and the next command of ours then has to read
  its user from behind the lock. Looking and ending sessions now go through a router, whose internal user is never looked up.

## Limits
While a shard has no primary the router cannot list operations, so a deadlock on another shard lasts until it has one. Only 64
databases on a shard are held back.
