# Doing what can fail before the point of no return

## The problem
With its own store answering 507, a `restore --from` blocked writes, passed the point of no return, and then retried the ledger write that marks
the dirty span: 63 takeovers in 150 s, with `cancel` refused. With one transaction stuck in prepare, the request for the block held up
writes on healthy shards and could not be withdrawn.

## The dirty span

| Option | Verdict |
|---|---|
| Refuse while the own store takes no writes | No. That is when `--from` is wanted |
| Skip the span, and write it when the store is back | No. The log holders get there first, and mixed seconds are offered meanwhile |
| End the log's epoch | Not built. It needs a write to the store too, and costs a new image |
| Keep the spans in a control row, which the leading group's log holder copies to the ledger before it stores anything later | Chosen. No time is restorable without that log |

The holder copies when it starts and when it meets the row's own oplog entry. Reading the row before every slice would be simpler, but a
group that has just lost its majority would then lose its last slice.

A pin of the present proves the store writable before the block. The span is written under the block, but before the point of no return.
A cancel leaves an empty span in its place, so that a stale leader's late one is ignored. A log holder of release 0.1.0 does not copy, so the
ledger is still written directly whenever it can be.

## Prepared transactions
The leader waits, with nothing blocked, until every transaction that was prepared when it began to wait has ended. An age limit would have needed
a number, and a busy cluster always has some that are young. One can still get stuck between that check and the block. Then other writers are
held back for 5 s a try and no longer, and the request has a limit of 30 s so that attempts are counted. That remainder is reasoned, not tested.

## A wrong guess
I took an agent's advertised temporary disk at its word. Its first heartbeat says 0, before it has measured, and a 76-byte rewind was refused.
