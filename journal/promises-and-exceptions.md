# Holding the manual to the code

A model that wrote none of the code read the manual of 0.3.0, and listed where its pages disagreed, the exceptions that default settings meet, and the promises that had become weaker since 0.2.1.
Another model checked each against the code. The rule was that where the truth is a loss, a wrong answer or a leak, the product changes and the stronger promise stays.
If that cannot be done yet, the README lists it with an expected failure. A limit may stay in the manual only if Cutline says so at the time, or cannot know.

## Where pages disagreed

| Question | What is true |
|---|---|
| Does `--protect` stop a restore with `--except`? | Yes: any without `--only`, and any whose names come to everything. The runbook was right |
| Is an erased document ever written? | Not by a restore that begins after `forget`. A late member of an earlier one builds it, and replays its deletion as any lagging member does |
| Can a failure's cause quote a document? | No longer. The page without a login still leaves causes out, as a second guard |
| Does success mean indexed? | Unless `--defer-indexes` was given. `verify --time` passes over those too |
| Does an undo outlast a shard that joins? | [Now it does](bugs/shard-joins-during-undo.md), once that shard has an agent |
| Do old disks go on in a store that was left? | Only if it was away until they went back. That is a known issue, and each page now says so |
| When does a lost majority fail a backup? | Once it has lasted 35 s, and within 75 s. A shorter loss is only a delay. Lost agents are no lost majority, and take longer |
| Does every restore end by itself? | While each group has a majority. Without one in the config group nothing can be decided, so it waits |
| Does a rewind count documents? | Its result has a total. Its collections have no counts |
| Does `restore --id` work beside an ambiguous update? | Yes, for every other document |
| Does `verify --from` compare a cluster? | Only with `--time` |
| How often does a member restart? | Once, or not at all if its shard gets nothing. A late one restarts several times |
| Is DDL whole or not at all? | [Now it is](bugs/half-a-dropped-database.md). A database whose drop began before its history is refused |
| Do agents poll? | They read the state every 5 s. The changelog meant the steps of a restore by files |
| Does a standby serve reads? | Its copies can be read, and are of no single time: a known issue |
| Does a restore by files outlast a lost holder on a shard that gives up its files? | [Now it does](bugs/noted-create-fails-files.md). A holder that stays frozen is a known issue |
| Is a standby an operation? | Yes. It holds the lock |
| Does `verify` do all that the self-check does? | It reads every byte, and compares every document. That comparison is its fold |

## What cannot be fixed

**Disks from snapshots of different moments.** The cluster itself then holds half a transaction, and serves it. A backup has three choices:

| Choice | Result |
|---|---|
| Mend it from the log | It would equal no state that the cluster had, and later diffs would apply to other documents than the server's |
| Refuse | No later write has a backup, and nothing could end the refusal but an operator's word |
| Store what clients see | Chosen. It is exact for its own time |

What is lost was lost before Cutline looked. It [acts on what it can know](bugs/disks-of-different-moments.md): a group that went back gets a gap and a new image, and `status` says so.
The times before stay exact, and restoring one of them is the cure.

**Small or shared clock errors.** A time of day means the servers' clock, as it does in their logs and in `changes`. Backups and cluster times are exact whatever it says.
The only evidence in the oplog is that an entry's time and its `wall` differ. They differ a little on a sound cluster too: one is in whole seconds, and comes from the fastest server.
So some tolerance must remain, and a smaller one would refuse right times. A clock that all servers share leaves no evidence there at all.
The store's dates or an agent's clock could show a difference, but [not who is wrong](cluster-time-and-time-of-day.md). Refusing on that would let a drifting store stop every restore by time of day.

**What 0.1.0 stored wrongly.** The bytes are valid, and the right ones were never stored. [What the live cluster can show](bugs/first-release-times-stay-on-offer.md) is withdrawn.
Refusing every time of that release would give up all its sound backups. Its command can still order a restore, which today's agents check as any other.

**What 0.2.1 did.** Its dirty mark lacked the accounts, which [is now fixed](bugs/repair-leaves-accounts-mixed.md). Its own restore leaves out deferred indexes, and no later code can change that program.
Its events hold ids in free text. No filter can be sure of finding them, and deleting the events unasked would destroy the record of who did what. The changelog says how to delete them.

## Exceptions that default settings meet

| Exception | Verdict |
|---|---|
| Documents changed on standalone members | A wrong answer that the manual only mentioned. It is now a known issue, with a test. `local.startup_log` shows such a start, and could call for a copy. That needs a rule for a change on some members only, and was not tried |
| The self-check only samples | It is a second line of defence, and no promise rests on it but the one above |
| A clone with the same host names; old disks after a move; an ambiguous update that the log passed over; a standby's copies; a rewind's late load; a frozen config member | In the README's list for as long as they are open |
| Damage lies unfound until the next reading | It is never a wrong answer, as each block has a checksum. `--check-every` buys an earlier alarm with traffic |
| A new shard that is copied late; a rolling index build; an unknown option | Nothing records what the collection was, so its times are withdrawn, and `status` says so. The README's limits now name times in doubt |
| What is not kept | Each backup names the user's own, and the rest describes the running cluster |
| `copy --from` takes an empty folder for a new copy | With no cluster, nothing remembers a first run. A folder inside the mount is absent when that is, and is refused |
| Old disks stop backups until `--take-over` | The safe way: they cannot be told from a clone. An alert fires |
| TTL deletes restored documents | That is the restored rule at work. The plan counts them, and `--keep-ttl-paused` keeps them |
| A partial restore under writes | It now blocks for [an open transaction](bugs/open-transaction-lost-in-switch.md) or [a slow writer](bugs/quick-restore-misses-a-slow-writer.md). A write that begins during the switch is found afterwards, and the result says so |
| A slow member is left, and fresh files are read again after the swap | No wrong answer: a majority has the files, and `mongod` checks each block. The result names the member |
| No way back with `--no-undo`; what `--users` and a pattern remove | The operator asks for each, and the plan shows it |
| An undo without `--bad` takes good writes | That is its definition. A write that left no trace is in no log |
| An erased document in an export, an `--as` copy or a lost cluster's prefix | Those are outside the store that `forget` knows. Where it cannot tell, it now exits with 1 |
| Excluded documents that are staged for `--as`, or resharded with no primary | In doubt, keeping is safer than losing |
| Encryption is off without a key; the store's credentials show everything; `operator` can order a restore | A key that Cutline made unasked would be lost with the cluster. `init` says which it is |

## Promises that had become weaker

| Promise | Verdict |
|---|---|
| A restore's 4 minutes and 30 s, an operation's 6 minutes, and the 75 s in which `status` shows a full store | Back. The checker had never stopped requiring them. A store that is away gets 30 minutes, since failing would cost hours of work |
| A restore leaves nothing behind | Back, but for the builds that a retry goes on from |
| DDL is whole; a joining shard or a lost holder fails nothing; a throttled store holds no block | Fixed in the product. What remains is in the README |
| A change to staging is always noticed; `--id` matches exactly; `wait` outlasts a failover; the next export clears `.partial` | Only the sentences had gone. They are back |
| A rewind's documents come from the store | Or from the snapshot of a primary that [cannot have run standalone since the image](bugs/rewind-trusts-the-snapshot.md). What remains is in the README |
| A deferred index arrives | [It now follows its collection](bugs/deferred-index-lost-by-a-move.md) |
| `forget` removes ids from undo lists | They are sealed, no command shows them, and they expire |
| The bound on stored bytes | A known issue |
| Less frequent reading of the store; a second reading after the swap; not waiting for a slow member; estimates in the plan; loading a large index; a build's full pace; 64 chunks after a takeover | Each trades time or traffic, and changes no answer. They stay |
| A refusal "changes no live data" | The earlier words were too wide: a late refusal has made staging, and drops it |
| An unknown option or MongoDB series stops backups; `conflicts` needs a higher level; no mixing with releases before 0.2.1 | Each replaced a wrong answer or a leak with a refusal. They stay |
| A rewind's five rounds; a store call's time limits; a shared download's limits; a capped collection's order | The first three are inner workings, which the journal has. The last is part of [what is kept](../docs/coverage.md#kept) |

## The tests

The same reading found tests that had become less strict, could not fail, or could fail by chance.

| Finding | Verdict |
|---|---|
| Four tests had been given retries, longer limits or no logins | They are as strict as they were |
| An expected failure stayed green on any assertion of its set-up | Such set-up runs in `Given`, or uses `Verify`, which fail the test |
| The checker passed a run whose named steps it could not take | It refuses them. Steps that it only dealt are passed over, and not noted |
| The checker required a warning at an objective of 1 s, though little data can be forecast at that | It requires the warning exactly if the estimate is longer |
| Transactions had to stay open through a whole restore, and the server ends them after a minute | That class gives them an hour. So only the restore can end them |
| Three mutants had been removed | They stay out. In 2,000 seeds two were caught, first at 300 and 1,515, and one never. Any change to a simulation moves such a seed, so they would fail by chance. `GroupFilesTest` and `StoreMoveTest` fail without those safeguards |
| A drill's restore may list no collections | Only that result may. The checker waits for a `verify --time` that lists them, and checks its counts |
| The checker's `cancel --indexes` has an empty collection | It shows only that the index stays away. `DeferredIndexesIT` holds a real build |
| `UnderminedRestoreIT` races with the agents' own reads to meet a damaged object | Open. Their reads cannot be told from the restore's at the store |

### The tests that the later fixes changed

A model that wrote none of them compared these with their form at ad8e7bcf, by reading. One rule and one limit had become looser than they needed to.

| Test | Verdict |
|---|---|
| The checker's `FenceRules` | **Less strict.** A copied link and its original excused each other for a slot that neither store had. The original must now have it (`FenceRulesTest`) |
| Its `StoreTap` | It passes over a copy's bookmarks alone. A deleted plug is still a violation (`StoreTapTest`) |
| Its `GoalRules` | The old rule was wrong at an estimate of 1 s, and the new one also forbids a false warning. A run may now see no warning, which `StagedRecoveryIT` always does |
| Its `Tenants` and `Standby` | Stricter: tenants share ids, and a pause or refusal needs a cause |
| `UndoAmidMovesIT`, `RandomUndoIT` | The tests moved line for line, with their seeds and sizes |
| `ShardsComeAndGoIT`, `ShardJoinsAnUndoIT` | Stricter: two expected failures must pass. One undo passes only once the new shard has an agent, and stays an expected failure without. A test of a leader's death was added and removed again, as it never made its fault |
| `StagingResetIT` | An expected failure must pass. A create that may still arrive now has an open connection. No test has one that runs on after its connection has closed |
| `StandbyFaultsIT` | Stricter: the moment after a new image must be on offer unless it was withdrawn for that very document, and loads are counted |
| `FilesSimulation`, `FakeReplicaSet` | Stricter: a second arm excuses no sync, and a member in maintenance is not at rest. |
| `SimulationTest.andALaterAgentSyncsIt` | **Less strict** than its first form: 10 minutes for 60 s. It has 60 s again, plus the designed pause of 20, 40, 80 s and so on for each stop at which a supervisor won the lock. Seed 5 needs three. A first pause of 120 s now fails 4 of its 16 seeds, and had passed |
| `HistorySimulation`, `MergeAmidPutBackTest` | Stricter: only damage in a swept group is excused. The excuse for a merge under way went with that bug, whose test must pass |
| `ClusterAtIT` | Two expected failures must pass. The kept backup is checked at every time inside the drop, from real bases |
| `SecuredClusterIT` | Unchanged. Only its restore by files has 10 minutes |
| `StuckTransactionIT`, `UnloggedChangesIT`, `FilledGapIT` | Their set-up is shared with new tests, with the same limits and assertions |
| `MongoMemberServerIT`, `StandbyNamesIT`, `StandbyIT`, `StandbyUsersIT`, `PlanAndUndoIT`, `UndoIT`, `DeferredIndexesIT` | They only gained tests and assertions, or lost the mark of an expected failure |
