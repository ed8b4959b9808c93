# What a restore checks before its first change

**Problem.** Release 0.1.0 ended dirty, or hung with writes blocked, on causes that were there to be seen: a role that lacked one
privilege, a view that could not stand beside a live one, a mistyped `--as`, a client's index build, a resharding. Each passed `--dry-run`.

**Choice.** One class, `Preflight`, asks the same questions at the start, after preparing, and last of all. A load can prepare for hours,
so one check at the start proves little. The middle check waits longest (a minute), as writes are not yet blocked and a refusal costs most.

| Question | Options | Chosen, and why |
|---|---|---|
| Privileges | Try each command on a scratch name; compare `connectionStatus` with `roles.json` | Compare. `system.views` and `config.tags` have no scratch twin, and a privilege added to the file is checked with no more code |
| | Ask for all of them; only those that this restore meets | Views, time series and scripts count only if they are in scope. `root` lacks writes on `system.views` and on buckets (7.0.34, 8.3.7), and should not be refused for that on plain data |
| Running commands | Abort them; refuse at once; wait, then refuse | Wait, then refuse by name. They are other people's work, and a plain `create` is a coordinator too. Only those seen at the first look are awaited, or steady DDL would starve the restore |
| | `$currentOp`; the catalog | Both. `$currentOp` shows documents, so an operator's login may not use it. `$listCatalog` shows that login unfinished indexes, but not queued builds |
| Views together | Create the whole graph in a scratch database; apply the server's rules ourselves | Ourselves: cycles, collations and a depth of 20 (the 21st is refused on 7.0.34 and 8.3.7). A dry run must see it and may create nothing. The limit of 16 MB on a chain's pipelines is not checked |
| One definition | A list of what servers refuse; create it empty under a staging name | Create it. A list is always one release behind. Alike definitions are tried once |

**A whole restore does not refuse an index build.** The write block aborts it, and refusing would stop a recovery because of the bad deploy that it undoes.

**The gap after the last check.** With `--only` nothing is blocked, so a build can begin between the check and the rename, and no check can close
that. There the build is aborted, if the rename has waited 2 s: its collection is about to be replaced. A rewind has no rename to wait in, and its
surveys see only finished indexes. So after its proof it looks for unfinished ones, and treats one like a client's write: it blocks writes, which aborts the build, and goes round again.

**A copy that fails in the switch stays.** It used to be dropped, with whatever clients had written to it since it got its name. No look at the oplog can
be atomic with a drop, so names that are taken are now refused before the switch, and nothing is dropped after it.

**The seeded test.** `TwoCatalogsIT` draws from seven names, so that they change kind and refer to each other, and keeps whatever the server
accepts. It has no model of what is valid, and so cannot share the product's.

## What the new checks cost

Release 0.1.0 against the build with all of these checks, the fence and the self-check. They were not timed one by one. Three runs each, in turn, on an
idle 32-core machine, every result compared: `scripts/bench --size 500MB --run cutline --steps backup,hourly,rewind,restore`.

| Seconds | 0.1.0 | With the checks | Medians |
|---|---|---|---|
| Full backup | 3.24, 3.01, 2.96 | 3.31, 3.33, 3.03 | +0.3 |
| Hourly backup | 1.19, 0.94, 1.06 | 1.25, 1.26, 1.34 | +0.2 |
| Rewind of 1% | 4.93, 4.25, 3.95 | 5.08, 5.19, 4.95 | +0.8 |
| Load | 9.31, 6.86, 6.89 | 8.70, 7.86, 7.29 | +1.0, with overlapping ranges |

An `--except` that matches nothing is refused because a slip would replace what was to be kept.
