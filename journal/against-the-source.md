# Reading the code against its servers

## The problem
Tests meet only the errors and settings that their authors thought of. A constant for an error that no test provokes can be wrong for
ever, and the lab's clusters have none of the defaults that operators set. So the code was read beside MongoDB's `error_codes.yml` and
its no-op writer, the manual's page on `defaultMaxTimeMS`, and two S3 servers that share nothing with ours. Each suspicion was then put
to a real server. `ServerHabitsIT` and `StoreFaultsIT` keep those probes.

## What was wrong

| Finding | Effect | Fix |
|---|---|---|
| `ZoneStillInUse` is 163, not 171, and `CannotDropShardKeyIndex` is 370, not 366 | A refusal that a restore meant to tolerate failed it | A test has the server name every constant that it can fake |
| `appendOplogNote` waits one millisecond for its lock, then says `LockFailed` | Waiting for a majority took that for a lasting refusal, which in the switch leaves the cluster dirty | Retried |
| About twenty passing errors were not listed, such as a pool's time limit and 8.x's overload errors | The same | Listed, and the server's own labels are believed too. These were not provoked |
| A cursor with no read concern gets the cluster's default | With a default of majority, the oplog check could miss a client's last write | Every cursor says `local` unless it wants more |
| `defaultMaxTimeMS` counts a cursor's whole life, for users other than root | The log's cursor and a large read-back would be ended again and again | Every cursor says `maxTimeMS: 0` unless it wants a limit |
| With `timeoutMS` in the URI, the driver adds `maxTimeMS` to a `getMore` sent as a command, and the server refuses it | No read got past its first batch | The option is cut from the URI, as the driver's settings cannot unset it |
| After a 412 from MinIO, pooled connections are dead | With 32 refusals side by side, a later call drew four dead ones and failed | The client drops such a connection itself |

For the last one, more tries would only have made it rarer, and `Expect: 100-continue` costs every upload a round trip. Refusals are
rare, so a new connection after each costs nothing that matters.

## What was right
409 and `SlowDown` are retried, listings are paged, and there are no batch deletes to have per-key errors. SeaweedFS lists a folder
before a sibling key that sorts earlier, which breaks the contract test but nothing in Cutline: only keys within one folder are taken in
order. Amazon S3 itself has still not been tried.

## Two wrong results

**`verify` during DDL.** The first rule was that an absence must last three tries, which a drop stalled for ten seconds outlasts.

| Option | Verdict |
|---|---|
| Ask the store whether the name was inside a DDL command at the time compared | Needed, but not enough. A drop that begins *after* that time also misleads: a router goes by today's routing, and for a dropped database it answers "no documents" with no error. The outside checker met just that |
| Wait for the log to pass the read, and ask again | Not built. It never ends while the log is stopped |
| Also ask the config group whether the database's version or the collection's timestamp has changed since | Chosen. A difference that neither explains is reported at once |

I first tested the second case with a dropped *collection*, and the old code passed: there the server refuses the snapshot.

**A definition changed by root during the switch.** All nine changes in `PastTheBlockIT` ended in "success" before.

| Option | Verdict |
|---|---|
| Compare every collection's listed options with the plan | Not built. A newer server lists the same options in another form, and a false alarm here leaves a cluster dirty |
| Fail on any `collMod` or write to `system.views` in the oplog | The restore sends those itself |
| Options from the oplog, where each entry must be one that the plan calls for; views, scripts and shard keys by comparing with the plan | Chosen |

**A primary without the start of the switch.** The outside checker had a member synced and elected during a switch, and the proof
that no client wrote failed for lack of oplog. A peer now supplies the missing start, read at majority.

## An unreadable log link
It used to stop all of its group's restores. The links on either side bound what it held, so a stand-in run now covers those times and
every key. That reuses what a damaged slice already gets from the fold, `verify` and compaction, and an older release fails on it too
rather than reading past. The price is that putting the link back helps only until compaction passes it. Rebuilding the link from its
slots would lose nothing, but needs the link before it, which may have been deleted. Falling back from a damaged *newest* link was
rejected: a stale seal could then pass for the tail, and retention would take the shard for removed.

## Left as it is
A paused leader's late view, zone, script or account command still has no fence. Transactions do not reach those collections, and a
session's transaction number covers only plain writes. Matching on the old document would narrow it for scripts and users, but would
turn a client's concurrent change into a silent skip.
