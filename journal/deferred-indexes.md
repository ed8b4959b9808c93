# Opening the cluster before its costly indexes are built

## Problem

A text index over a whole shard of 750 GB takes longer than the rest of a restore by any route. Some operators would rather have every other query back first.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which indexes | Text, and those that the server would build anyway; or those named | Every index that is not unique. A wildcard index is written in minutes, and would be missing for a computed 7 to 19 hours |
| When builds begin | After the outcome is recorded, before the write block is lifted | On staging: a collection cannot be renamed during a build. After writes open: until a build begins the server takes documents that make it fail |
| Who watches | Any agent of the leading group, with no lease, as a server finishes a build by itself | The restore itself. It would hold the lock, and stop backups, for a day and a half |
| How a backup keeps them | Rows that the log's holder copies to the store before any later time, as for paused expiry | A false index in the stored catalog. The self-check would find that it differs from the live one |
| A restore to a time in between | Defers them again, on every route | Building them first. That is not the state of that time, and a rewind would build under its write block |

A partial restore begins its builds a few seconds later. Its expiry resumes by `collMod` after the outcome, and a running build refuses that.

A server's message about a failed build can quote a document, so only its code is kept.

## Left

- An index that is given up during the build of the files, for a doubtful document, is still built before the switch.
- A rewind to a time in between drops an index that has been built since, and builds it again.

`DeferredIndexesIT` is the test.

A standby's promotion to a time before a build ended defers that index again, as a restore to that time does.
