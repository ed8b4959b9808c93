# A partial restore beside a backlog

A restore names a time for undoing it, and so waited for every log to reach the present. After an import of 6 million documents past a frozen agent, restoring another collection
of one document took 59 s, against 5 to 11 s at rest.

If the logs do not vouch for the present within 2 s, the leader now takes the newest restorable time instead, provided that `UnchangedScope` shows the scope to be the same then. The result names that time.

| It waits as before if | Because |
|---|---|
| An oplog has a write to the scope since then, expiry included, or a change to one of its definitions | The earlier time lacks it |
| A transaction that committed since logged a write to the scope before that time | A prepared or large transaction's entries precede its commit. The search starts at the first entry of any such transaction |
| The scope's entries in `config.collections` or `config.databases` changed, or any zone or shard | A move gives a new UUID, under which the search would miss writes |
| A primary's oplog does not reach back, or a later time is withdrawn or mixed | Nothing shows it |
| Accounts are restored too, or that time already undoes another scope | |

Only a load gains. A rewind's proof reads its own writes from the log, a restore by files waits for its fills to be logged, and `--id` was left alone. So `--method auto` adds the log's lag to the cost of the
other two routes, when it is over 10 s and the scope is unchanged. The lag stands in for the time to catch up, which nobody knows.

Telling the present as the time for undoing, without waiting, was rejected: if the import overruns the oplog, that time never becomes restorable.

The same case then took 13.8 s, against 8 and 10 s at rest, in one run at a load of 133. That does not show this change's gain by itself: the log had become faster too, and caught up after 14.3 s.
`BacklogIT` holds the log back, and the restore ends meanwhile.
