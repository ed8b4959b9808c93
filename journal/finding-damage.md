# Finding damage: one reader of writes, and summaries in the log

## The problem

In a trial of the bad-deploy runbook, the operator picked a second at which 1,782 of 1,976 documents were already damaged. Finding the start took a known document, and
comparing two times took six exports and a script. An hour at Tollmere is 648 million writes, and the goal was to chart it in 5 s.

## A document's writes

The log cannot be read as a list of writes. Migrations were 68% of its versions in one run, a replacement names every field, and a change of shard key is a delete and an insert.
So `diff/DocumentWrites` replays every shard's copy and reports a write when what the owner held changes. `history`, `diff`, `find`, `changes` and `undo` share it.

| Choice | Instead of | Why |
|---|---|---|
| Pour each shard's versions and starting copies into one external sort | Merging the shards' streams | 48 shards are 96 streams, each of which may read ahead a 32nd of the heap |
| A flat stream of writes | A list for each document | A hot document has millions |
| The routing table at the start, and the moves | A table for each move, as `history` had | 300,000 ranges |
| Look up a document on the shards that log it, and on those that traded ranges with them | All shards | A donor logs nothing until it clears its orphans, 15 minutes later |

`DocumentWritesIT` compares it with what a client saw, through migrations, changes of shard key and a refined key.

Pieces were 8 MB of log at first. A 50-byte diff brings a whole document into the sort, so 300,000 updates made two pieces. They are now 64 KB for each overlapping run, from 1 to 32 MB.
On a busy machine that took 6.1 and 8.4 s against 7.8 and 9.0 s, which is within the noise. It stays because at 48 shards a piece of 8 MB would read several times that in whole blocks (computed).

`--bad` and `--field` look up only the documents that were inserted, replaced, or updated in a field that matters. On 300,000 updates of another field that took 13 processor-seconds, against 30 where all had to be read.

## Summaries

The decoder still knows `fromMigrate`, so it counts there: for each second and collection, how many writes had each kind and each path.

- **Keyed by time first.** By collection first, a chart of one hour would read a whole layer's summaries.
- **Details beside the totals.** A span usually ends inside a second, since the newest restorable time does. Reading that second's documents would be 180,000 lookups, and rounding would make `first` and `last` wrong.
  So each write's increment and labels are kept under another key, and read only at the two ends. Totals and details cost 1.9 stored bytes a write.
- **Coverage is one time in the log's state.** A marker in each slice would make an idle group upload every 2 s. Release 0.1.0 drops fields that it does not know, so the time is lost exactly when its agent has held the log.
  With one of its agents holding a shard's log and compaction for a minute, the counts before, during and after were right, and its `verify` passed.

A wrong guess: that a summary could always answer `--field`. It cannot for a replacement, for a `$set` of what holds the field, or for an update that moved the document to another shard.
Those get labels of their own, and make the command read the documents between the first and last candidate.

## Filters

A library matcher was wrong on 311 of 2,000 everyday filters. Ours judges what it knows, and the server the rest, through `$documents`.

That too was wrong once in the property test. `$match` judges a copy of the fields that it needs, and numbers their arrays anew, so `{"a.0": …}` matched a misnumbered array that `find` does not match.
Adding `{$expr: "$$ROOT"}` makes it use the document's own bytes. Matches come back whole, since the versions of one document share an `_id`.

## Not built

The agents do not share a `find`. The filter and the matches are personal data, and would have to pass through the control tables. `--shard` divides a search by hand.
