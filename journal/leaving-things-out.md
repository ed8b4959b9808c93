# Patterns and `--except`

**Problem.** After `--only app.orders`, bringing back the rest took 20 `--only` options, and a nightly refresh dropped staging's own databases.

| Option | Outcome |
|---|---|
| A whole restore with more spared names, as for excluded collections | Rejected on reading. A whole restore always blocks writes and aborts index builds, so it would stop the very clients that were let in first |
| Patterns matched by the agents throughout | Rejected. Dirty marks, undo points and withdrawals compare scopes, which would need one pattern to be shown to contain another |
| The command turns `--only` into names; `--except` keeps its patterns; the result is always partial | Chosen. The plan shows exactly what runs |

Exceptions stay patterns because `app.log_*` must also spare the collection that is created during the restore.
The price of a partial restore is that file builds yield to clients, and every member is waited for where data is left alone.

Where it meets other features:

- An empty list of names means the whole cluster. Exceptions that leave nothing are therefore refused.
- A failed restore may already have dropped a database that its pattern matched. The dirty mark's names count as present, so that the same command repairs it.
- A pattern that happens to match an excluded collection spares it. Only spelling its name out is refused.
- Names are listed without describing the collections, as one that the shards disagree about would otherwise be skipped in silence.
- Withdrawals are matched against the patterns, as the fault may be that the store lacks the name. One inside an exception is no obstacle.

`StagedRecoveryIT` inserts into the first collection throughout the second restore, and every insert succeeds.
