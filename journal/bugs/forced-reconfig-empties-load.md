# A load switched to staging that a shard had lost

Found by a model that wrote none of the code.

**How it showed.** A shard filled its staging, lost its majority, and was forced onto a member that lacked the inserts. The restore said done over empty collections.

**Cause.** The watch on staging took what a majority had held to be there for good, and looked only for later entries.

**Fix.** Each sweep also looks for the no-op at which the last one ended. If that is gone, staging is compared with the backup again. A loss during the renames themselves is still not seen.

**Test.** `StagingOplogWatchIT`.
