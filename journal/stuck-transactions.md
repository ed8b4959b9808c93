# Take a prepared transaction's end from its coordinator

## Problem

One of a shard's three members was frozen, and no backup ended and no second became restorable anywhere, for as long as it
stayed frozen (300 s was the longest watched). That is a minority, so the backup should have completed.

The frozen member was the primary. Its kernel still accepted the coordinator's `commitTransaction`, so the coordinator
waited for the answer and never told the new primary, which kept the transaction prepared. The log is settled only up to
the oldest prepare, and images are read before it. The checker had missed this because its stalls all ended within 46 s.

## Options

| Option | Verdict |
|---|---|
| Step the coordinator's primary down | It worked by hand, in 1.1 s. But a backup tool should not cause elections |
| Send the participant the commit ourselves | Not tried. It needs the right to act in another user's session |
| Read `config.transaction_coordinators` at majority | Chosen. It only reads, and the decision is final there before anyone is told |

Nothing on a participant names its coordinator, so after 3 s every group is asked, once a second, on another thread and on
connections that are closed afterwards. A transaction that still waits for the frozen member's vote has no decision; the
server aborts it after `transactionLifetimeLimitSeconds`, and that long a delay remains.

## The log

The transaction's changes are stored at its commit time, once the log has read that far, so no slice holds a change later
than its last entry. The real commit entry comes later, perhaps to another holder.

| How a successor knows | Verdict |
|---|---|
| Infer it: a prepare at or before the settled time was dealt with | No new field, but a transaction whose start was really missed would pass in silence |
| Keep replaying from the prepare | The oplog must then hold the whole stall |
| List the decisions in the stored position until their entries are read | Chosen. The entry is also checked against the decision. Release 0.1.0 drops the list and ends the epoch at the commit, which is a gap and never wrong |

## Images

The first idea was to keep reading just before the prepare. That fails twice: the server keeps snapshots for five minutes,
and once backups complete during the stall, an image may not start before the last of them.

A `getMore` [reads past a prepare](reading-past-a-prepare.md), so a cursor with an empty first batch does not wait. But it
shows the transaction's documents as they were before it or, if the commit arrives meanwhile, after it. So those documents
are worked out apart: a `majority` read gives each as it was, the oplog gives the changes, and the fold joins them. They
are committed as a chunk before any scan passes the transaction, and scans drop their keys.

Checking afterwards that the transaction is still prepared is not enough, since a commit is visible a moment before
`config.transactions` shows it. Its oplog slot is taken earlier, though. So the copy writes a no-op, waits for it, and only then
looks; the documents are dated at that no-op.

The keys are in the heap, up to 16 MB, or about 120,000 documents. A copy that meets more waits as before.

## Evidence

`StuckTransactionIT` freezes the primary, takes a backup, replaces the log's holder and takes a full backup, and checks
that the transaction is still prepared. Both then restore to what a snapshot read gives. It passed on MongoDB 7.0.34, 8.0.23 and 8.3.7.
