# A rebuild lost a range that had arrived and was merged

- **How it showed.** A model that wrote none of the code found it on a running cluster. It was never released. In the lost seconds, a backed-up collection of a healthy shard was sharded,
  and two ranges moved to the lost shard and were merged. The rebuild reported success with 100 of 300 documents. A range that left, took a write, came back and was merged lacked that write.
- **Cause.** Arrivals were read from the `history` of today's chunks, which a merge forgets. The guard for that compared only the owners before and after,
  so it saw neither a collection that had no routing before nor a range that had come back.
- **Fix.** `Arrivals` replays every write to `config.chunks` in the config group's log, so a merge hides nothing and is no longer refused. A gap in that log is refused.
  `rebuild --config` takes migrations from the donors' own records, and `--member` has no lost seconds, so neither reads a chunk's history.
- **Test.** `ArrivalsTest`, and `shop.fresh` and `shop.back` in `RebuildIT`.
