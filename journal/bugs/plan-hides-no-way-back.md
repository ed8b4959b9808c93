# A restore destroyed what nothing could give back

Found by a model that wrote none of the code.

**How it showed.** `restore --from` discarded live writes while the cluster's own store was full. A gap in the log had the same effect.

**Cause.** Such a restore went on by design, and only its result said that it might not be undoable.

**First fix.** The plan said so. That was no fix: `--yes` shows no plan.

**Fix.** `WayBack` refuses unless `--no-undo` is given: at the start, before writes are blocked, and before the first live change. It does not refuse if the scope holds
nothing, so recovery onto an empty cluster needs no flag. Nor does it refuse a cluster that never had `init`. Nobody expects an undo there, and scripts that refresh such a cluster keep working.

**Cost.** Each restore lists its scope and reads the store's window once more. A script that restores during a store outage needs `--no-undo`.

**Test.** `RestoreEndsIT` for a store that is full or gone, `CopiedClusterIT` for another cluster's, and `ClockJumpIT` for a log that does not cover the present.
