# Undoing a partial restore lost a client's last DDL

Found by a model that wrote none of the code.

- **How it showed.** A client made an index or a view, ran `collMod`, or renamed a collection in the second before the switch of `restore --only`.
  The restore discarded that, and printed a time for undoing that lacked it.
- **Cause.** Both [looks for clients](../blocking-a-partial-restore.md), before the first live change and after the last, matched only writes to documents.
- **Fix.** `DefinitionChange` reads the other entries. Before the first live change, any that names the scope is a client's, so writes are blocked and the time is
  taken again. After it, `LostDefinitions` has to tell them from the restore's own, and the result then offers no exact undo.
- **Telling them apart.** A fenced `applyOps` is logged entry by entry, like a client's command. But a load sends the old collections nothing but drops, a rewind
  only commands towards the desired state, and neither writes a view or script twice.
- **Cost.** Up to three more searches of each oplog, the last of them while any block is on. A client that only changes definitions now causes the block too.
- **Zones and balancer settings** are [looked for separately](undo-time-loses-zones.md), as no block stops them.
- **Tests.** `PartialSwitchIT.undoingItBringsBackEveryViewThatItDiscarded`, `aDefinitionThatChangesDuringTheSwitchDeniesTheUndo` and
  `aCollectionThatIsRenamedOntoItDuringTheSwitchDeniesTheUndo`; `MongoTargetIT.aChangeToADefinitionIsSeenIfItIsInTheScope`.
