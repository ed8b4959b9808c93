# A member that refused its files failed the whole restore

Found by a model that wrote none of the code.

- **How it showed.** A restore by files ended in "no majority of the members can take the files", or in one member's failed build, wrong counts or stopped TTL monitor.
  Nothing was harmed, but someone had to notice, and start it again as a load. `auto` would have chosen files again.
- **Cause.** Every fallback lay before the tripwire. After it members may differ in staging, so those copies cannot simply be filled.
- **Fix.** During the builds the group's collections are loaded, as for a format that differs. Later the group gives up and withdraws its permits to stop. When the others have
  ended, the leader drops the tripwires and every copy that was to take files, and loads new ones. Members then delete their built files, to make room.
- **Why every group's.** A sharded copy is dropped on all shards at once. Keeping the rest would mean watching them meanwhile, and the slowest shard sets the time anyway. Since then, [only that group loads](../groups-go-alone.md).
- **Still a failure.** A member that was stopped and never came back, as its supervisor needs mending; and two documents with one `_id`, which a load refuses too.
- **Cost.** A restore whose build fails on a damaged store now tries a load before it fails.
- **Tests.** `WrongEncoderIT.aMemberThatWasNotCheckedInTimeStillRefusesSuchFiles`, `FilesFaultsIT.aTtlMonitorThatIsStoppedDuringTheRestartsLeadsToALoadAndStaysStopped`, and
  `FilesInPlaceIT.aShardThatCannotTakeItsFilesIsLoadedAlone`, in which another shard is armed already.
