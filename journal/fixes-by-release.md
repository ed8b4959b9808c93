# The fixes of each release

This lists the fixes as each release described them, so a later release may have changed what a line says. Each bug has an entry in `bugs/`.
The [changelog](../CHANGELOG.md) has the behaviour that changed, and the [advisories](../docs/advisories.md) have the bugs that could leave data wrong.

## 0.3.1

### Restores

- A pattern or `--except` also covers what clients make or rename until the switch. An exception that was renamed into the scope is refused, and no longer dropped.
- A restore leaves a renamed excluded collection alone even if it has changed its database or been moved, resharded, capped or loaded.
- A restore that would drop a collection with Queryable Encryption is refused without `--no-undo`, in a dry run too. Each restore lists the databases that it changes once more for that.
- A restore that repairs a failed one, and covers more, is refused if the rest may have changed since, if the store lacks some of it, or if it adds `--users`. Repair the part first, or pass `--no-undo`.
- A partial restore blocks writes if a transaction is open on what it replaces, or on an absent collection in the same database. It sees a client that writes every few seconds.
- A time inside a slow `dropDatabase` shows the whole database, also in a backup that is kept from now on. If the store lacks the start of the drop, that database is refused.
- A rewind reads a primary's snapshot only if that member has been up since before the image was copied, as a standalone run can have changed it. After a restart it reads the store, which is slower, until the next full backup.
- A kept backup is loaded and never rewound, and its capped collections stay within their caps. A build that goes on from another base keeps their order.
- `verify --time --from` gives no share to an agent that sees another store, and `restore --from` refuses an old `cp` that lacks an erasure.
- A dropped index or an ended pause of expiry no longer comes back after a rewind, old disks, `uninstall` or stopped agents. Old disks lose no paused TTL or deferred index.
- `verify --time` compares unique shard keys, balancing, zones' shards and storage options, and passes a TTL that was paused at that time.
- `--users` leaves a cluster that new members can join. Accounts that 0.2.1 left half restored are repaired only with `--users`.
- A restore leaves the working collection of a `$out` alone, and sees one that runs in a `getMore`. One by files is refused if any is running at its start. A rewind or an undo goes on when a shard leaves and joins again.
- A restore removes the routing caches that staging has left on the shards.
- The time left no longer goes by a restore's first bytes.
- An election no longer leaves expiry paused, or a deferred index unbuilt, with no record of it. Nor does it hide a writer from a partial restore, which now waits for each group's majority before it looks.
- A restore leaves Queryable Encryption's `enxcol_` collections alone unless it replaces all of their database. `--only` takes one only with `--as`.
- The printed undo of `--except` works, and `blockedSeconds` counts until the block is lifted.

### Undo

- Documents that share an `_id` on different shards are kept apart by `undo`, `--reverse`, `restore --id`, `changes`, `diff`, `find` and `history`. The plan and the conflicts say when one keeps another from coming back.
- An `_id` that a client uses again during a restore of something else, or during a reshard, is another document. The ledger now names a partial restore's scope.
- An update of a shard key is followed during a reshard or a restore, and by `diff` beside a twin. After a drop, an undo's advice has the `--except` that it needs.
- `--deletes` no longer skips a client's delete beside a restore. A wider second undo sets right, or lists, writes that cancel out.
- An undo no longer misses documents that wait for a unique value if a primary is replaced just then.
- Every command refuses a time of day that a wrong clock has spoiled, and `promote --time latest` works.
- A stored field such as `$pt` or `$sortKey` no longer makes a filter, an undo or a restore abort a server or fail. If that document also repeats a name or misnumbers an array, a filter that needs a server is refused.
- The self-check, a standby and a backup no longer abort MongoDB 7.0 or 8.0 at a stored `$pt`: they send no `$sample`. A large clustered collection with unevenly spread ids is copied in less even parts.
- A frozen leader of `restore --id` locks its documents only until the next takes over.
- An undo goes on when a shard joins, and seals the ids at which it is divided. The writer version is now 3.
- A pattern passes over a collection that the span did not write, and over Queryable Encryption's `enxcol_` collections, which no undo takes.

### Backups, withdrawals and erasure

- A backup is done only once every catalog has agreed with the cluster's at its cut. Times that an ambiguous update spoils are withdrawn, whatever has hidden it since.
- `--keep` and `--label` outlast a move, a bucket that goes back, and a finding about one collection. What a copy lacks of such a backup after an exclusion is withdrawn. Damage before such a backup has its own bases mostly costs only the collections that need that object, also inside a `dropDatabase` or a run of the log that spans it. Lost views cost only their database. The backup is deleted only if nothing of it can be read. One that 0.3.0 or `delete --from` deletes does not count as lost.
- A backup no longer hangs on a collated collection of large documents, which it may copy in fewer parts.
- The log goes on beside a member that takes its oplog for empty after a rollback.
- A bucket that goes back during a merge costs no time. Compaction lists each object that it writes.
- A deferred index follows its collection into another database, even if no agent saw that.
- A finding covers every name that its collection had or gets, and never grows. Withdrawals and erasures hold in a copy or a store that was left. A record that a store has lost is read from its spare.
- `status`, the gauge `backups_lost` and the alert `CutlineBackupLost` report a wiped store and a lost kept backup until an operator acts. `--check-every` covers kept backups, and `Checked` counts only what was read.
- `forget` follows a collection that was renamed and then moved, also past a removed shard, a gap in the log or an upgrade, and into an old copy.
- `forget` follows promotions, renames between databases and collations. Where it cannot tell, it records what is sure and exits with 1. Its date allows for the schedule, and holds for a removed shard, which the config group now compacts. It doubts an original that only a copy has, another spelling in a doubtful collection, and a name that was used again after a gap.
- An erasure outlasts old disks and a later move, and a later finding does not put off its date.
- `forget` finds ids in a kept backup beside one that cannot be read.
- `forget` of many ids no longer starts over when compaction replaces an object.
- A returning member fills a gap in the log after an erasure too, unless a rename or a collation in it could hide the erased. The bases of 0.2.0 that an image overrules stay until it has been read, in case it is damaged.
- A shard that is added again before its log has noticed the removal costs no seconds, even just after a restore by files. A collection that is renamed during a late copy is withdrawn under its new name too. `status` sees no gap between kept backups.
- A slow write to the store, a restore's paused leader, or an empty shard that is copied late, costs no seconds. That includes a shard with changed accounts or excluded writes, and one that a full backup reaches first. After `uninstall`, which no longer needs the store, a copy offers no time inside a restore.
- A backup keeps its image of a new shard that leaves before the backup is done, so the seconds of that stay can be restored.
- A backup no longer waits for ever for a shard that leaves, or is replaced, just before its cut. Nor does a restore wait for one that has just come back. A copy does not change hands while a majority lags.
- The objective is judged by a route that a restore would take.

### Stores and secrets

- An agent or a command that sees another store at the same address takes no work. `copy` never overwrites another history. Old disks go on with a folder store.
- Errors quote no credential, not even after a mistaken `--password`, and no server's text about documents. An `operator` cannot replace the key that seals ids. A folder store follows no link.
- `uninstall` is refused while a copy that `status` shows lacks an erasure. A refused `copy` to the store's own folder leaves nothing there.
- `copy --to`, `init --store` and `promote --store` refuse a place where one store would lie in a folder of the other's [layout](../docs/format.md#layout), such as `PREFIX/kept`.
- A running load or rewind seals the id that it has reached.
- `copy` works on a slow link. A backup waits for one shard's new credentials. Azure obeys the proxy variables, except to fetch default credentials, and its error 500 counts as throttling.

### Standby

- A promotion keeps a document that reuses a forgotten id, and leaves out what is forgotten while it waits. It is refused while a late `dropDatabase` could still reach live data.
- A standby notices memory snapshots of its source that went back with the bucket, and mends its copies. Each step reads the log's newest run once more for that.
- `promote --store` is checked first, and the agents start the backup. It may name another store than an interrupted one did.
- A promoted cluster's shards leave the zones that the source's were not in.
- `promote --dry-run` refuses a time to which no unbroken log leads.
- An election or a cut-off config member only delays a promotion. `standby abandon` removes what an unfinished one had named.
- A standby is no longer called ready when no promotion could work. A returning shard or a dropped collection no longer stops it.
- A standby is not ready while a spare shard has lost its agents, and keeps no copy of a dropped working collection.
- An agent that freezes for 7 s while it drops a standby's database is killed, so that another can go on.
- A standby outlasts the deletion of a full backup. If the source has no verdict on that image, the standby reads its copies once and loads those that differ. It is not ready meanwhile.

### The write block, and late members

- A block that has changed nothing after 15 s is lifted, and the restore tries again with twice as long. After its first live change, a restore waits 30 minutes for a store that is away.
- On a throttled store, compaction rests during a restore, and the log can be 10 s behind. A rewind that needs over 22 s of blocked writes before its first change there fails after six tries. Commands that read such a store wait for a rewind, unless they are given no cluster.
- A cut-off router, a cut-off or frozen member, or one agent that loses the store no longer keeps writes blocked without limit. A client's query that waits on a silent config member can get an error.
- A transaction that a frozen primary left prepared no longer gets a restore refused. That costs the shard which coordinates it an election.
- A request for the block is undone however late it arrives, if the server that took it lives for a few seconds.
- An undo, `restore --id`, a rewind and a load outwait a majority that lags by 30 s.
- A restore by files loads a database that is moved meanwhile, also as staging is created, and the whole shard if that is during its restarts. It keeps its builds after a store outage of over 5 minutes, and outlives a holder that dies while it empties staging. One that freezes there for 7 s is killed.
- A member that missed two restores by files needs no initial sync. One with an older disk is set to `RECOVERING`, and synced afresh. So is one that falls off the oplog as it takes its files.
- A late member builds without a primary, follows a move of the store, and keeps its time after a cancel. That of a removed shard no longer stops retention. A slow primary is left only if another member can be elected.

## 0.3.0

- A gap in the log is filled when a member returns with its entries.
- With exclusions, `$out` or a rename between databases could make the log wait for a scan of the whole oplog.
- A new shard that is copied late costs only the collections that it came with and that changed.
- After an ambiguous update that the log reached late, `get`, `history` and `restore --id` work for the collection's other documents.
- A bucket that goes back to before a full backup keeps the times that the oplogs hold, unless that copy may have held more.
- A member that was split off by a forced reconfiguration could lock its group out of the store.
- With a machine lost, a restore by files left its shard without a primary for 20 s or more.
- `backup` and `undo` beside a healthy restore get the ordinary conflict, so `--wait-for-lock` waits. `status` says when a restore blocks writes.
- `--users` blocked writes for a minute with thousands of accounts, and failed as dirty if a client dropped one meanwhile.
- An undo of updates no longer fails because a shard joins.
- Without `--users`, the plan and the result name the logins that the cluster lacks.
- The plan reads a bounded sample of the store, marks its estimates, and says what a target without a store discards.
- `changes` gives the definition of a dropped index, and no last good time where the collection did not exist. Messages show UUIDs as they are typed.
- `forget` knows a collection that a shard joined with, and a document that once had an ambiguous update.
- Short commands use less processor time.
- A byte order mark is no part of a password, cluster key or share secret.

## 0.2.1

- **Restore.** One could run after its command had failed, or twice, or leave writes blocked after it said done. The printed undo time could lack writes, or turn on an expiry that was off. `--id` could take another tenant's document, or double one.
- **Load and rewind.** A forced reconfig could leave a shard empty, and a rewind missed a new config shard or a rolling index build. A `movePrimary` no longer leaves the cluster dirty. A load takes more kinds of index, view and validator.
- **Files.** A restart started a stopped TTL monitor, and made queries miss a time series' far dates. A second member could be stopped while the first was down. If members cannot take their files, the restore loads.
- **Backups.** One could be done though a collection could not be restored, lack a write after an election, or silently leave out a collection with a name like `tmp.agg_out.monthly`.
  One now ends beside a stale member, a cut-off shard or a dead cluster, and can be cancelled while its store is away.
- **The log.** The seconds after `addShard` [can be restored](../docs/coverage.md#followed-through-the-log). A member's restart, a shard that is added again, a missed key rotation or a new password no longer stops it.
- **The store.** One faulty listing could cost the only image, and withdrawn times came back. Disks from before a move went on in the store that was left, and `status` took a wiped store for a new one. Kept backups and removed shards are now checked too. With `--retain` under a week, the full copy is still weekly.
- **`copy`.** A running or interrupted one could spoil a move. It now mends damaged objects in the copy.
- **Erasure.** A restore showed erased documents to clients, and `forget` could take a live id, or miss earlier stores and kept backups.
- **Undo.** It wiped fields that were not named, overwrote later writes, and left damage that it reported as undone. It now follows a collection through `movePrimary` and a reshard, and waits for locked documents.
- **Search.** `changes`, `diff`, `find` and `history` miscounted across renames, limits, arrays, new shards and ids that two shards share. `changes --field` counted updates that left the field as it was. It now reads the documents, which takes longer. `changes` lists the loss of a dropped database's views. Commands that only read sit out an election.
- **Logins.** An operator could read documents' values in the events, or send backups to a store that the cluster had left. `accept-dirty` and `resume-ttl` work where agents cannot use a router's host name. A connection that is lost during a login no longer passes for a wrong password.
- **Memory and links.** Slow links, large schemas, and wide or hot documents no longer stall a command or run an agent out of memory.
- **Alerts.** The lag gauges go on in a store outage, and alerts fire for a store that is down, a group with no log and a silent config group.

## 0.2.0

- A frozen primary that leaves a transaction prepared no longer stops backups or the restorable window.
- Every backup and restore ends in a [stated time](../docs/restore-reference.md#cancelling-failing-and-undoing). Privileges, running commands, temporary disk and
  definitions are checked before the first live change, and a rewind loads a collection that it cannot rewind.
- Updates replayed by `applyOps`, old index and collection options, time series made by `$out`, and indexes that differ between shards can be restored.
- One damaged object, or one collection's catalog fault, spoils only what needs it. Very large `_id`s no longer run agents out of memory.
- A collection with 300,000 ranges restores by every route. A load of it ran out of memory or never ended, and a rewind of 50,000 kept writes blocked.
- Agents that keep running reach a group whose disks were put back to before an election.
- A restore no longer waits minutes for a router whose shard's primary has lost power.
- `restore --from` works while the cluster's own store is full or gone.
- Ids and names outside ASCII work under any locale, and a `noexec` `/tmp` or `compressors=snappy` does no harm.
