# Fencing a restore's commands

## The problem
Documents, renames and drops were fenced by UUIDs and transactions. Everything else followed only a check of leadership. With a leader or just
a router stopped at the wrong moment, a TTL was set back after the restore had succeeded, and 100 of 2,424 acknowledged documents were deleted.
Other late commands dropped a unique index on one shard, emptied a time series, overlapped zones, or left migrations forbidden.

## Options

| Option | Result on 7.0.34, 8.0.23 and 8.3.7 |
|---|---|
| Ending the sender's session; `maxTimeMS`; `txnNumber`; `preCondition` | The late command runs, or the field is refused |
| A transaction with a fence row | Covers `config.tags` and `config.collections`, but no index command and no `system.*` table |
| A user for each token | Covers everything, but needs logins, and would make every agent a user administrator |
| Setting a TTL under the staging name | Fenced for free. But without the write block it expires documents before the outcome, and it does nothing for a rewind or `resume-ttl` |
| Waiting until the stalled sender's connection is gone | Not built. A frozen process keeps its sockets, so a restore could wait for ever |
| `applyOps` whose first entry inserts into a token collection | Chosen. It goes straight to each primary, so a router cannot hold it either |

A sender makes a token, then proves that it is still current, then uses it. Revoking drops all tokens, and a sender that is still current makes
another. So revoking needs no lease and no order, and a stale revoker does no harm. My first design ranked tokens by role and number, and needed both.

## What real servers corrected
- **A `collMod` inside `applyOps` aborts `mongod` if the collection has an index build running.** All three versions fail an invariant, as the
  code wants to wait for the build while it holds the global lock. The earlier trial of this fence had not met that. With
  `oplogApplicationMode: "InitialSync"` the server aborts the build instead. I raced that against a loop of builds for 40 s on each version:
  2,026 commands applied, 9 ran into their time limit of 0.5 s, and no server stopped. TTL changes look for a build first and wait for it, so only
  one that starts in the last milliseconds is aborted. `ExpiryIT` keeps this case.
- **The token must be a name, not a UUID.** I wanted one collection whose UUID is the token. An entry with a wrong `ui` fails, but the entries after it
  still run. Only a missing collection stops them.
- `create` or `renameCollection` among several entries needs every privilege there is, and `createIndexes` is refused. So views are written into
  `system.views`, with the collation that the target's `explain` gives, and roles into `system.roles`.
- `collMod` cannot change a time series' TTL index, in `applyOps` either. It does take the buckets' name there, which the plain command refuses. That
  is what lets a rewind hide a time series' index, with a UUID.

## The price
Commands in `applyOps` take the global lock; edits of documents do not. The lock waits for open transactions, and the commit of a prepared one
queues behind it ([write-block-deadlock.md](write-block-deadlock.md)). So a try lasts 0.3 s, growing to 2 s. Only times that differ are sent, 20 to a command.

The first design held new transactions back for a moment, let them go, and then sent the command. That only works by luck: a transaction that this
shard coordinates cannot commit while the command waits, and the command waits for it. Under 24 clients' cross-shard transactions eight commands took
2 to 28 s each, and on a busy machine one did not get through in 100 s. Now two tries disturb nobody, and the third keeps new transactions back until
the command is waiting, then aborts the unprepared ones. The same eight took 1.6 to 1.8 s each.

**Privileges.** `applyOps` checks each entry as the plain operation, and the agents had it already. They gain `listSessions`, `createIndex` and
`convertToCapped` on `system.js`, and at the accounts level writes to `system.roles`, which `userAdminAnyDatabase` amounted to before. I weighed and
refused `anyAction` (fenced `create` and rename), `internal` (the shards' own write block command takes a transaction number) and user administration.

## What the token cannot cover

| Command | Instead |
|---|---|
| An index build on a live collection | It is never on its way twice. A note on the shard says that one was sent. If the note is there and the index is not, a rewind loads the collection, whose new UUID refuses the build. A time series' TTL index stays paused until the build arrives or the operator asks again |
| Renaming a kept collection back | An empty collection takes the name first, and the rename must replace that UUID. Loading every renamed collection was simpler, but costs hours for a slip |
| Creating `system.js`, `system.views` or a database | Late, it makes something empty, or fails |
| A drop that a failed restore sent, after `accept-dirty` | Each is noted while it is on its way. Accepting carries out those that were never answered, so the original finds no such UUID. Renaming to a staging name first would have fenced it with no notes, at twice the DDL under the block |
| The write block | Below |

I tried to give `createIndexes` a guard of its own: a second definition in the same command, which would do nothing while the token lived and fail
afterwards. No definition can exist and yet be impossible to build, short of leaving an extra index behind.

## The write block
The block does not say who set it. Agents used to hold it to what the restore wanted for an hour after an unanswered request, and so lifted an
operator's within two seconds. Writing the block's internal document behind the token would fence it, but skips the server's wait for DDL and its
abort of index builds.

Now each request has a session id of its own. The config primary notes when it first meets a session, and its oplog has each change of the block. A
request is undone only if the block changed after it arrived. Two things remain. A late lift does lift an operator's block, until its sender
has the answer or an agent next looks, within 5 s. And a late block that no server remembers any more stays until the operator lifts it: the safe side, since the other mistake
lets writes into a migration. [bugs/late-block-stays.md](bugs/late-block-stays.md) narrows that.

A lift alone could go behind the token, by deleting the block's document on each group. It was not built: the server's coordinator for a request to block retries for ever, and as far as I know its second
phase needs the document of its first. A delete between the two would then stop all DDL for good, which is worse than 5 s without a block. The result names an unanswered lift instead.

The simulation found one more race, in 1 of 2,048 seeds. A lift was answered, a late block arrived, and only then did the sender read the time up to
which all counts as settled. The late block then passed for an operator's, for ever. The sender now looks at the block again after reading that time.

It found two more after `accept-dirty`, in 3 of 2,048 seeds, both of which left writes blocked for good. Accepting takes an ended restore back to its decided phase, without the lock, so that the
block is lifted by the usual step. A restore that ended before it had a leader could overwrite that state, and a slow agent could mark it ended for work done under the earlier verdict. The next restore
then took the block for an operator's. The lift now passes to the restore that overwrites it, and a phase advances only for the verdict that was acted on.

## What stops each command

| A late command | What stops it |
|---|---|
| Saving progress, or moving to the next step | Compare-and-set on its lease, or on the restore's one state row |
| Any change to a staging collection | Its name and UUID, once it is renamed or dropped. Before that it can only repeat its successor's work |
| Rename or drop | The UUIDs of both sides, frozen before the first live change. `accept-dirty` first carries out any that was sent and never answered |
| A rewind's writes | Each transaction also updates a document in its shard's `admin.cutline.fence`. A successor first claims those documents, and then surveys again |
| Putting single documents back | The transaction uses up a one-time ticket in `admin.cutline.tickets` |
| A TTL, a hidden or dropped index, a view, a stored script, an account, a zone or a balancer setting | It goes straight to each primary, and first writes to a collection `admin.cutline.token.*`. Every takeover, and the end of the restore, drops those |
| An index build on a live collection | It is sent only once, after a note in `admin.cutline.builds`. If it never arrived, a rewind loads that collection, and a time series' expiry stays paused |
| Creating a staging collection, a database, `system.js` or `system.views` | Nothing, but it is empty |
| Setting or lifting the write block | The server takes it. Its sender and the agents undo just what it changed, so an operator's block stays or comes back. A write that slips into the switch denies the restore success |
