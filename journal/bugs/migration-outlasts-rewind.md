# A migration outlasted a rewind

Found by a model that wrote none of the code, in two forms. A throttled migration ran through a whole rewind and committed after
its success. In one, documents whose shard key had been damaged came back beside the restored ones. In the other, the rewind took the
recipient's copy of one tenant's document for a damaged document with the same `_id`, and overwrote it. It was lost at the commit.

**Cause.** `permitMigrations: false` only makes a commit fail, and the rewind lifted it before the migration got that far. The
rewind's writes also had no shard version, so the donor logged no shard key and did not pass the change on.

**Fix.** After each rewrite, and so before the pin is lifted, the leader ends every migration of those collections that a donor has
recorded and not decided (`Migrations.end`). Ending them before the rewrite would not do: one started by hand copies for a while
in spite of the pin. Those that begin later copy finished work, so the leader waits only for the ones that it saw first, and a
client that keeps asking cannot hold it up.

It uses `killOp`. A login without that privilege waits until the pin fails the commit, so that old roles refuse no restore.

**Test.** `RewindAmidOthersIT.aMigrationThatRunsThroughTheRewriteNeverCommits`.

**What failed.** The first version looked only at active operations, and waited out the whole migration. The donor's `MoveChunk` thread
counts as idle while it waits for the recipient.
