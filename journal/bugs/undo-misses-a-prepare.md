# An undo failed beside a transaction that was being prepared

Found by a model that wrote none of the code.

- **How it showed.** Beside clients' transactions across shards, 2 of 8 undos failed with "the earlier entries of its transaction were not seen". No data was wrong.
- **Cause.** The undo wrote a no-op, and began to read at the oldest open transaction or else at that. A prepare takes its time before it writes its entry and its row in
  `config.transactions`, so one from before the no-op could be missing there.
- **Fix.** The no-op is read back first. The server shows it only once all before it is written.
- **Test.** `ShardOplogIT`, which holds a prepare between the two steps.
