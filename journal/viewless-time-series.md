# Time series with no system.buckets collection

MongoDB 9.0 keeps a time series as one collection under its own name. 8.3.7 does so behind `featureFlagCreateViewlessTimeseriesCollections`, and converts every series when the
feature compatibility version crosses 8.3. conda-forge has no 9.0, so that release stays refused. All that follows was seen on 8.3.7.

## Which name to use inside

| Option | |
|---|---|
| Keep `system.buckets.NAME`, and translate at the server | Names also come from oplogs, `config` tables and `$currentOp`. A read of the old name returns nothing and no error, so each place that is missed is a silent loss |
| **The server's own name** | Chosen. A restore renames each series once, in `DesiredState.withSeries`, as `--as` does |

## Asking for buckets

Without `rawData: true`, even a `find` by UUID returns measurements.

| Option | |
|---|---|
| Each caller adds it for a series | Many know only a UUID, and the form can change between two commands |
| Add it for every 8.3 server | It takes the action `performRawDataOperations`, which existing roles lack |
| **Add it in `Server`, if the process has the flag** | Chosen. It costs one `getCmdLineOpts` for each server process after 8.0 |

`listCollections` is left without it, as even that action did not authorise it. A collection is told from a view by its UUID.

## The change of form

One oplog entry, `upgradeDowngradeViewlessTimeseries`, renames the buckets, drops or derives their validator, and removes or makes the view. The log stores a rename.
Without the view's write, a restore after a downgrade would leave the view out, so `UnloggedViews` supplies it. It asks the member which `system.views` there was, and searches the oplog for a later drop.

The first version kept the old validator, which restores and comparisons ignore. A standby copies it, and the server refused that. `verify --time` also looked for the buckets under their old name.
After a downgrade the store lacks the derived validator until the next full backup, and so does a standby's copy.

## Tried by hand

Once each, on two shards, comparing the measurements and the indexes' names:

| | |
|---|---|
| A store that 043c5a38 wrote from 8.0, into the new form, by a load and by files | Exact. `verify --from`, and the next backup's `verify`, agree |
| The form changes, either way, while a full backup copies | The backup restores exactly |
| It changes just before the block of a load, a rewind or a restore by files | The restore fails with no live data changed, and blames a change to its staging copy. After an upgrade the next try is exact. After a downgrade it is refused, as any newer backup is |
| It is asked for during the switch | MongoDB refuses that under the block, and the restore is exact |

## Left for a real 9.0

Only excerpts of its release notes were read, and not its source.

- `ViewlessSeries` goes by the flag, and must go by the version there. `Release` must list the series.
- A dotted path through an array of scalars, or an empty one, now equals `null`. That bears on `filter` and on partial indexes.
- A query can be killed when its index becomes multikey.
- The codes for a failed `2dsphere` key are now 510 and 511.
- Open transactions and each operation's memory have new limits.
