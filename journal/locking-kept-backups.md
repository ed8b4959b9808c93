# Locking kept backups

A bucket's default Object Lock applies to every object from its writing. To protect a backup that is kept for seven years it had to last that long, and at full size that would lock 60 PB of log.

| Option | Why not |
|---|---|
| Copy kept backups to a second bucket with a long default | Twice the bytes and traffic, one length for daily and monthly backups alike, and no way to lengthen it |
| Give the lock with each upload | It would also lock what a stale holder or a failed attempt wrote, and a longer policy needs the other call anyway |
| **Lengthen the lock of each object once the backup is written** | Chosen. It costs two requests for each run, once |

Neither of the first two was built.

- The leading group's compactor does it, on a thread of its own. It locks the runs that the manifests name, and not the folder.
- Bases alone cannot be found or opened. So it also locks the newest version of each top-level record, the `encryption` mark and the first ledger, and does so again when any but the ledger changes.
  A reader looks among the kept backups only below the floor, or where a whole log is gone, so the ledger is locked again when the floor passes one.
- An erasure is locked only as long as the backups that have its document, as an id may name a person.
- S3 refuses a shorter date, and the bucket's default may be the longer one. So each lock is read first.
- What is locked is noted in the control tables and not in the store. A note in the store would travel with `copy` into a bucket where it is false. Without the note the agents only lock it all again. They [check it against the bucket](bugs/locks-believed-after-a-move.md).
- The note comes before the locks, so that `forget` never prints a date that is too early.

`LockedBackupIT` removes, as MinIO's administrator, every version that can be removed from an encrypted store. It then restores the backup from the rest, without a document that was forgotten after the first lock.

`scripts/check --seed 2 --store-kind minio --retain 60s --opening lock_kept,files,lock_kept --for 1s` had no violation in 133 faults. Both backups restored exactly into a new cluster, after a wipe under load and again after a second one.
