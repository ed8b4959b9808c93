# When restored documents may expire

## The problem
A copy made with `--as`, to look at deleted sessions, went from 500 documents to none in 7 s. A partial restore set its TTLs before its proof, so it could
delete and then fail. `--id` brought back a document that went again. And a backup from within a pause has plain indexes, so a restore to such a
time lost the TTL for good.

## Decisions
**One record for every pause.** A restore without the write block saves its rules as a pause that is due once it has succeeded. `--keep-ttl-paused` and
`--as` save one that is due when the operator asks. Whoever ends the restore resumes what is due, and so does every leading agent every 5 s. So a
leader's death costs seconds, and an operator, who may not run `collMod`, only has to mark the pause as due. Under the block the server expires nothing,
so a whole restore still sets its times in the switch, and is exact at the moment that it claims.

**Ended pauses are kept.** A restore to a time inside one pauses the new collection with the same rules.

| Other place for the rules | Why not |
|---|---|
| In the index, as a huge `expireAfterSeconds` | 68 years is the most, and still expires the year 1 that some programs use for "none" |
| In a collection that is backed up | It would also serve `--from`, but agents of 0.1.0 would not log it, and it would show among the user's data |

That left `--from` with the plain indexes of such a time. So the config group's log holder copies each pause's start and end to the store before it stores a later time, as it
does with dirty spans. Whoever ends a pause then needs no store, and an operator's command can go on doing it.

**Resuming leaves alone a time that a client has set meanwhile.** It used to overwrite it, which is a late command of another kind.

**`--id` refuses a document that is due** by today's rules. Pausing the collection's TTL for one document would change far more than was asked.

**The plan samples.** A count over 750 GB would cost a load's reading. It reads up to 8 MB of a collection, at 32 places, as ids often follow time and
the first documents would all be due. A partial index's filter is evaluated by the server, on the sample.
