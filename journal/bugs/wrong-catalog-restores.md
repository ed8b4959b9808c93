# Times with a wrong catalog were restored

Found by a model that wrote none of the code, after a rolling build of a unique index. The next backup noticed it, and a restore to a time in between still dropped the index without a word.

**Cause.** The catalog check asked for an image and withdrew nothing, as it cannot tell when the change came.

**Fix.** It withdraws that collection from the last backup on, which is the last time that the catalog was compared. A restarted member has no snapshot with which to narrow that down.

**Test.** `UnloggedChangesIT.anIndexThatNoLogHasIsFoundByABackupAndByVerify`.
