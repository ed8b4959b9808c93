# After a rollback on a young oplog, the log job failed again and again

Found by a model that wrote none of the code.

- **How it showed.** A primary was killed with writes that then rolled back, and led again. The log's lease changed hands about 60 times in 4 minutes, each time with `CursorNotFound`. Nothing was lost, as a sound peer's agent read on in between.
- **Cause.** The rollback had taken the member's estimated count of oplog entries to 0. The server then closes a tailable cursor in its first reply, and `Tail` sent a `getMore` for it all the same.
- **Fix.** With a closed cursor, `Tail` asks for the next batch with a plain `find`, and then checks that the member still has the last entry read. It goes back to a cursor as soon as one stays open.
- **Cost.** Two queries for each batch, on such a member only.
- **Test.** `TailIT.itGoesOnFromACursorThatTheMemberHasClosed`. The finder's script, which brings about the real count of 0, passes too.
