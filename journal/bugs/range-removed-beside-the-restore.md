# A restore promised an exact undo, and a client's removal of a zone range was lost

Found by a model that wrote none of the code.

- **How it showed.** A client removed a range just as the switch did, to rename its collection. The restore put the range back, and so did the printed undo.
- **Cause.** Every removal of a range that the restore had announced passed for its own. And a removal just after the restore's finds nothing, so no oplog has it.
- **Fix.** The announcement now has the config primary's count of `updateZoneKeyRange` commands, which a restore never sends. If ranges were put back, each later command
  must be explained by a logged change to another range. A delete that finds fewer ranges than it named logs that too, which covers a direct edit of `config.tags`.
  Otherwise, or if an election has reset the count, the result says that the undo is not exact.
- **Rejected.** The delete's count alone, or a session that marks the restore's deletes: neither sees the removal that finds nothing.
- **Cost.** Three small commands for each collection that has ranges, and two at the end.
- **Test.** `ZonesIT.aClientsRemovalBesideTheRestoresOwnIsNoticed`, on three releases.
