# What a standby took on trust

All were found by reading the code, before its commands were shown.

| What could happen | Cause | Fix | Test |
|---|---|---|---|
| A promotion kept an administrator's `applyOps` insert | The mirror stores a document whose `_id` is not first in that way, so its oplog search left all such inserts out | It counts its own by id, and any entry beyond those is in doubt. A successor looks up its predecessor's last ones | `StandbyFaultsIT.whilePausedItDeletesWhatIsErasedAndNoticesAnInsertLikeItsOwn` |
| A promotion succeeded with one shard at an earlier time | The shard's disks went back after it had reported, and the report is in the config group | Its last step checks its own position | `StandbyChangesIT.aShardWhoseDiskGoesBackDuringAPromotionFailsIt` |
| A paused standby kept an erased document | Only the log's delete removed it | It is deleted within 10 s, and put in doubt, since a later document may have its id | The first test |
| A frequent `$out` filled the disk | Each dropped collection stayed for a day | The oldest go while less than a twentieth of the disk is free | `DiskRoomTest` |
| A wrong base replaced the only right copy | A sample that differed always blamed the copy | The line's oldest base and its log give a second opinion. If they agree with the copy, it stays, and the standby is not ready until the source has a new image | `SourceLinesTest` |
| A promotion to before an unjudged seam read the shard twice | The mirror began to read from the new image as soon as it knew of it | It stays on the earlier line until the verdict, and the plan names the last time that needs none | `SourceLinesTest` |
| It waited for ever for a verdict | The source compares no seam with a damaged side | It pauses, and asks for leave to load | `SourceLinesTest` |
