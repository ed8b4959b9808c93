# The printed undo time lacked a late change to a zone or a balancer setting

Found by a model that wrote none of the code.

- **How it showed.** A client added or removed a zone range, or set a collection's chunk size, while a rewind was rewriting. The restore overwrote that, and printed a
  time for undoing that was before it.
- **Cause.** The look for discarded definitions read only the shards' oplogs. These changes are writes to the config group's tables, and no block stops them.
- **Fix.** `PlacementChanges` reads those writes once the restore has made its last change. The restore's own lead to the final state, so one that is not in force was a
  client's, and the result then offers no exact undo. The oplog has only the id of a removed range, so a snapshot read tells what it was.
- **Not covered.** Forbidding migrations, which a rewind does too. A range that is removed during the switch [came later](range-removed-during-the-switch.md).
- **Cost.** One search of the config group's oplog, while any block is on.
- **Test.** `PartialSwitchIT.aZoneOrBalancerSettingThatChangesLateDeniesTheUndo`.
