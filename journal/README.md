# Journal

Each entry records one decision: the problem, the options with their numbers, the choice and the wrong guesses. Entries are as they were written, so their figures and class names may
be out of date, and an older one may say "0.1.0" of a build before that release. [The manual](../README.md#manual) describes today's product, and [experiments](../experiments) keeps the designs that lost.

Each file in [bugs/](bugs/README.md) records one bug or lead: how it showed, its cause, and any fix and test. The [known issues](../docs/known-issues.md) are those still open.

To begin, read [the fence](chain-as-fence.md), [the fold](fold-against-replay.md), [the switch](restore-switch.md) and [the restore by files](files-route.md).

## Coordination

| Entry | Question |
|---|---|
| [The chain is the fence](chain-as-fence.md) | How can S3 refuse a holder that has been replaced? |
| [A doorbell, and one table](doorbell.md) | How do 147 agents notice a command quickly, at little cost? |
| [Taking the lock in two steps](two-step-lock.md) | What stops a request that arrives after its command has given up? |
| [A takeover storm](takeover-storm.md) | Why did one frozen config primary cost 611 leases? |
| [Agents that cannot work](agents-that-cannot-work.md) | How does an agent prove itself, and when does a job give up? |
| [Whose history a store holds](whose-history.md) | How is a cluster told from its copy, or from its old disks? |
| [Cluster time and the time of day](cluster-time-and-time-of-day.md) | What may one fast clock do to restores and retention? |

## The log and the fold

| Entry | Question |
|---|---|
| [Fold against replay](fold-against-replay.md) | Should the log be applied by the database, or outside it? |
| [Fewer bytes](fewer-bytes.md) | How hard are bases packed, how often is one written, and what do the store's clients cost? |
| [Unmerged slices](unmerged-slices.md) | What does reading cost while thousands of slices are unmerged? |
| [Patched bases](patched-bases.md) | Must a small restore by files rewrite its shard's base? |
| [The second fold](second-fold.md) | How is a build checked against a second fold? |
| [Sorted slices](sorted-slices.md) | When should the oplog be decoded? |
| [The log in a backlog](log-pipeline.md) | How does the log keep up with an import when the store is far away? |
| [The log's lag](log-lag.md) | How does the restorable second stay fresh when secondaries trail? |
| [Stuck transactions](stuck-transactions.md) | How does the log get past a transaction that stays prepared? |
| [Raw BSON](raw-bson.md) | How are ids ordered and diffs applied exactly as the server does? |
| [A long series of diffs](long-series-of-diffs.md) | How does an update cost the same in a large document as in a small one? |
| [What the server stored](what-the-server-stored.md) | What if an update's oplog entry differs from its result? |
| [Lossless metadata](lossless-metadata.md) | How do bounds and definitions keep invalid UTF-8 and repeated fields? |
| [DDL in flight](ddl-in-flight.md) | What does a time inside a sharded drop or rename show? |
| [One reader of a live oplog](one-reader-of-the-oplog.md) | How does a search say that it cannot tell? |
| [Which collection continues which](which-collection-continues-which.md) | How is a collection followed across new names and UUIDs? |
| [A capped collection's order](capped-order.md) | How is it kept when many inserts share one time? |
| [Runs say that they hold no irregular document](regular-runs.md) | How can a backup know, without reading, that no update is ambiguous? |
| [Time series with no system.buckets collection](viewless-time-series.md) | How is a time series with no `system.buckets` kept? |

## Copying a group

| Entry | Question |
|---|---|
| [`_id` ranges against storage order](id-ranges-against-storage-order.md) | Which scan is both fast and resumable on another member? |
| [Giving way to clients](giving-way.md) | How fast may a full copy read a member that clients are writing to? |
| [What a backup costs the member](member-cost.md) | Why did it cost several times what mongodump does, and how does a scan resume? |
| [Stripes](stripes.md) | How is an image of random ids made readable at once? |
| [Reading past a prepare](reading-past-a-prepare.md) | Why did a snapshot read miss a committed transaction? |
| [A backup's speed](copy-speed.md) | Where did a full backup's time go? |
| [A copy reads on while its chunks are committed](commit-behind.md) | Why was a full backup slow with a distant store? |

## The store

| Entry | Question |
|---|---|
| [The shape of a run](run-format.md) | Which compression and block size, and how are many runs read at once? |
| [Manifests](manifests.md) | How are 100,000 runs listed without holding them all? |
| [Long ids](long-ids.md) | What does metadata keep of an id of several megabytes? |
| [One moving front](moving-front.md) | How is a deep log read from a distant store near the hardware's limit? |
| [One record](one-record.md) | How does `get` answer quickly from a week of layers? |
| [Finding damage](finding-damage.md) | How are a span's writes read, charted and filtered? |
| [Compaction](compaction.md) | When is a new base written, and how is garbage found? |
| [Lines and seams](lines-and-seams.md) | What if a copy from the database disagrees with the log? |
| [Erasure](erasure.md) | How does a document leave a history that never changes? |
| [A rehearsal at full size](full-size-rehearsal.md) | How is a shard of 750 GB tried on 10 GB of disk, and what did that change? |
| [A full count, and shapes](full-counts-and-shapes.md) | How is the store of many shards generated, and what did 750 million documents and awkward data show? |
| [Compaction at full size](compaction-at-size.md) | What do the sweep and a new base need at 750 GB a shard? |
| [Damaged objects](damaged-objects.md) | What may one bad reply or object cost? |
| [The S3 client and the directory server](store-client-and-server.md) | Why a lean client, and a server of our own? |
| [A second store](second-store.md) | In what order can a live store be copied, so that the copy is always restorable? |
| [Moving the store, and the decisions that go along](moving-the-store.md) | How do decisions survive a move, and what names a store? |
| [The fence of a copy](copy-fence.md) | How is a run of `copy` shut out once the cluster has moved there? |
| [The store's records, in the cluster too](records-in-the-cluster.md) | How do erasures, withdrawals and exclusions survive a move? |
| [Two stores in one process, and a wiped one](other-stores.md) | Where do another store's credentials and key come from, and how is a wipe undone? |
| [Encryption](encryption.md) | How is the store encrypted without losing ranged reads? |
| [Throttling as a pace](throttling-as-a-pace.md) | Where do retries belong, and how is a slow store told from a dead one? |
| [One memory for all readers](shared-reader-memory.md) | What bounds many streams that are open at once? |
| [Fewer, larger reads](fewer-larger-reads.md) | How do 48 shards stay within a bucket's requests? |
| [Folders, Azure and Google as stores](kinds-of-store.md) | What do a folder, Azure and Google each need? |
| [One way in for a reader of the past](one-door-to-the-past.md) | How does a new reader avoid erased documents and withdrawn times? |
| [The self-check's period](self-check-period.md) | How often should the store be read back? |
| [A store's identity](store-identity.md) | How do hosts know that they share a store? |
| [Done backups](done-backups.md) | Who notices that a store has lost one? |

## Every restore

| Entry | Question |
|---|---|
| [Staging, and one switch](restore-switch.md) | How does a restore end at exactly T, or say that it failed? |
| [A restore under faults](restore-faults.md) | Which races broke that promise? |
| [Late commands](late-commands.md) | How does the server refuse a frozen agent's or router's commands? |
| [Checks before the first change](checks-before-the-first-change.md) | Which failures can be seen coming? |
| [Without the cluster's own store](restore-without-own-store.md) | What has to happen before the point of no return? |
| [The write block's deadlock](write-block-deadlock.md) | How are writes blocked while transactions are prepared? |
| [Clients past the block](clients-past-the-block.md) | What happens when a privileged client keeps writing? |
| [Writes to staging](staging-guard.md) | How is a client's change to staging noticed? |
| [TTL after a restore](ttl-after-a-restore.md) | When may restored documents expire? |
| [Old definitions](old-definitions.md) | How are indexes and options restored that a server holds but will not create? |
| [Placing by zone](placing-by-zone.md) | Which shard gets the data of one that the target lacks? |
| [Renames together](renames-together.md) | How are 500 sharded collections switched in within 10 s? |
| [What many small collections fetch](fetching-small-collections.md) | Why did they fetch over twice what is stored? |
| [What a collection costs](cost-of-a-collection.md) | Where do a restore's milliseconds for each collection go, and who decides its route? |
| [Many ranges](many-ranges.md) | How is a collection of 300,000 ranges staged and compared? |
| [Which document is meant](which-document-is-meant.md) | What exactly do `--id` and `--only` name? |
| [When a partial restore blocks writes](blocking-a-partial-restore.md) | How does it stay undoable, and keep transactions whole? |
| [A plan within a budget](plan-within-a-budget.md) | How is a restore planned without reading every index? |
| [What a restore does before its data work](before-the-data-work.md) | What must happen before the first byte? |
| [Patterns and `--except`](leaving-things-out.md) | What do `--except` and patterns mean? |
| [A rewind among clients](rewind-among-clients.md) | How does a large partial rewind stop nobody else, and lose no write? |
| [A partial restore beside a backlog](restore-beside-a-backlog.md) | When need it not wait for the log? |
| [Evidence of a restore](evidence-of-a-restore.md) | What does a drill leave to show? |
| [Samples that cost the same at any size](bounded-samples.md) | How much disk will a restore need, and what may finding out cost? |
| [Placing data by its bytes](placement-by-bytes.md) | Which shard of the target gets what? |
| [A forecast that learns](forecast.md) | How long will a restore take? |
| [Measured hardware](measured-hardware.md) | When can a machine be probed, and what bounds a restore on it? |
| [A small restore among 20,000 collections](many-collections.md) | What does a small restore cost among 20,000 collections? |
| [Rebuilding one shard](rebuild-shard.md) | How does one shard come back while the others go on, and what is left to do? |
| [Rebuilding one member](rebuild-member.md) | Where can a member begin that has no oplog, and how does it join safely? |
| [Rebuilding the config group](rebuild-config.md) | How does the config group come back with no shard copied, and how is its routing proved? |
| [A standby that follows the store](standby.md) | How can a second cluster follow the store? |
| [How a standby knows that the store still has its history](standby-history.md) | How is a bucket that was put back noticed? |
| [What bounds a standby](standby-speed.md) | What do following and a promotion cost? |
| [Under the block](under-the-block.md) | What does a restore wait for while writes are blocked? |

## Load and rewind

| Entry | Question |
|---|---|
| [A load's speed](load-speed.md) | Why can no client load much faster than mongorestore? |
| [Rewind in place](rewind.md) | How does a restore cost only the damage, and prove its result? |
| [A rewind writes as a router does](rewind-writes-as-a-router.md) | What keeps it right among migrations and change streams? |
| [Undo](undo.md) | How is damage taken back among good writes, and none of those lost? |
| [An undo reads the oplog before it commits](undo-reads-the-oplog.md) | How does it see a value that was changed and changed back? |
| [Fixed costs](recovery-fixed-costs.md) | What does a small restore spend its time on? |
| [A rewind reads the primary's snapshot](rewind-from-snapshot.md) | When may the primary's snapshot stand in for the store? |
| [Diffs are judged before documents are looked up](diffs-first.md) | Which written documents need no lookup? |
| [Agents read for a command](errands.md) | How does a command share its reading among the agents? |
| [One undo for many collections](undo-of-many-collections.md) | How does one undo cover a tenant? |

## Restore by files

| Entry | Question |
|---|---|
| [Files built in a standalone](standalone-files.md) | Does leaving out replication make a load faster? Hardly |
| [From the command to the switch](files-route.md) | How does a restore stay exact while members differ? |
| [Simulating the files route](simulating-the-files-route.md) | Which orderings across groups does the simulation run, and what does it catch? |
| [A member's part](members-in-a-restore-by-files.md) | How does an agent stop, swap and recover its member with no lease? |
| [One member's build](file-build.md) | How fast can a base and its layers become table files? |
| [Table files](table-files.md) | How are they written in parallel, read back and swapped in? |
| [Index entries](index-entries.md) | Which indexes can be written byte for byte? |
| [The sample check](sample-check.md) | How is a wrong key noticed on a server that was never tested? |
| [History across the restore](history-across-files.md) | How does the store learn of documents that are in no oplog? |
| [Sharing the download](shared-download.md) | Should a group share the download, or the build? |
| [On separate machines](files-on-separate-machines.md) | What broke under power loss, and how fast was the whole restore? |
| [Recovery time](recovery-time.md) | Where did the whole restore's time and memory go? |
| [Cold builds](cold-builds.md) | Which compilers does a small build run, and what does TLS cost it? |
| [The start of a large restore](start-at-size.md) | What happens between the command and the first build on 48 shards? |
| [Fixed costs of a restore by files](fixed-costs-of-files.md) | What does a small restore by files wait for, before and after its build? |
| [Stopping a busy member](stopping-a-busy-member.md) | Can a member stop without writing its dirty cache? |
| [Copying a member's files](copy-and-replay.md) | Is the usual physical restore faster? No |
| [Groups go alone](groups-go-alone.md) | How does a shard avoid waiting for each step's slowest? |
| [The hub and the leader](hub-and-leader.md) | What grew with the number of shards? |
| [Late members](late-members.md) | How does a member that missed the restore return with no initial sync? |
| [The second read](second-read-after-the-swap.md) | When must built files be read again? |
| [Stretches](stretches.md) | How can any member build any part of a shard? |
| [The way between members](between-members.md) | How do builds find and trust each other with no secret, and what does it cost? |
| [Building once](build-once.md) | How do members divide a build without waiting for each other? |
| [Processor time](processor-time.md) | Where does a sharing member's processor time go, and what lessens it? |
| [Checking one build](checking-one-build.md) | What takes the place of three builds that agree? |
| [One read of the files](one-read-of-the-files.md) | How much must be read back before the switch? |
| [The build at size](build-at-size.md) | Why did it stop scaling, and what bounds it now? |
| [Index kinds](index-kinds.md) | Who makes the keys of text, geo, wildcard and collated indexes? |
| [Odd documents and their indexes](odd-documents-and-indexes.md) | How is an index written whatever one document holds? |
| [Words and shapes](words-and-shapes.md) | How are text, lines and polygons indexed with few questions to a server? |
| [Erased documents](erased-documents-and-files.md) | How does history know what the files left out? |
| [Opening the cluster before its costly indexes are built](deferred-indexes.md) | How can a cluster open before its costly indexes are built? |
| [What still loads in a restore by files](what-still-loads.md) | Which collections cannot be written as files? |
| [What a restore by files costs apart from its bytes](many-small-collections.md) | What does it cost apart from its bytes? |
| [What follows a restore by files](base-after-an-import.md) | What follows a restore, and why are caches not warmed? |
| [3 and 48 shards, with a machine for each member](the-curve-on-real-machines.md) | How much speed do 48 shards keep? |
| [48 shards at 180,000 updates a second, with faults](a-day-at-full-load.md) | Does it hold at 180,000 updates a second, with faults? |

## For the operator

| Entry | Question |
|---|---|
| [The record of work](record-of-work.md) | How does an operator learn where a restore's time went? |
| [Typed causes](typed-causes.md) | What may code conclude from a message? |
| [What the operator sees](what-the-operator-sees.md) | What should metrics, progress and times show, and at what cost? |
| [Kept backups](kept-backups.md) | How does a backup outlive the log around it? |
| [Excluded collections](excluded-collections.md) | How do renames and changes of the list never give half a collection? |
| [Safe defaults](safe-defaults.md) | Which slips cost the history, or gave away documents? |
| [Logins and TLS](security.md) | How do the URIs that work in `mongosh` work here? |
| [Locking kept backups](locking-kept-backups.md) | How is a backup locked for years, and the log only for days? |
| [Opening the past](open.md) | How do all shards fit into one server, for ordinary clients? |
| [A drill on one machine](drill.md) | How is a backup proved without a second cluster? |
| [The self-check](self-check.md) | How do agents find wrong history without false alarms? |
| [Withdrawn times](withdrawn-times.md) | How does a wrong time leave the window? |
| [Start-up and memory](start-up-and-memory.md) | How are commands quick, and agents small, on the JVM? |
| [Labels, kept backups, a protected cluster and `describe`](names-and-holds.md) | Where do a backup's label and hold live, and what protects production? |
| [Which document is this](which-document.md) | How are documents that share an `_id` told apart? |

## Testing and measuring

| Entry | Question |
|---|---|
| [The outside check](outside-check.md) | What does a checker find that knows only the manual? |
| [A record with every new command](record-with-the-new-commands.md) | Do the promises hold for clients among rebuilds, partial restores and faults? |
| [A random mix](random-mix.md) | What goes wrong where two features meet? |
| [The code against its servers](against-the-source.md) | Which errors and settings does no test meet? |
| [The baseline](baseline.md) | How fast was the first working version? |
| [The first quiet timings](first-quiet-timings.md) | What had a busy machine hidden? |
| [48 shards](forty-eight-shards.md) | What broke on a cluster of that shape? |
| [The scaling curve](scaling-curve.md) | Why were more shards slower? |
| [What the fixes after 0.2.0 cost](cost-of-the-fixes.md) | Did the added checks slow backups or restores? |
| [Where the time goes at size](time-at-size.md) | How far is a restore of 48 large shards from the hardware's limit, and why? |
| [The tests' time](test-time.md) | What made the suite slow, and what bounds it? |
| [Every command, against 0.2.1](every-command-timed.md) | Has any become slower? |
| [Figures of earlier releases](earlier-figures.md) | What was measured before, and has not been since? |
| [Holding the manual to the code](promises-and-exceptions.md) | Which promises, exceptions and tests of 0.3.0 stand? |
| [What the fixes after 0.3.0 cost](cost-of-the-fixes-after-0-3-0.md) | Has any step become slower? |
| [One check for agents that are too old](oldest-release.md) | What replaced a gate for each feature? |
| [The fixes of each release](fixes-by-release.md) | Which release fixed what? |
