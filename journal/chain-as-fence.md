# The chain is the fence

## Problem

A holder can pause between checking its lease and writing, so the store itself has to refuse it. S3 compares no tokens. All
it offers is a condition on the one key being written.

## Options

| Option | Why not |
|---|---|
| Check the lease before each write | The pause can come after the check |
| Put the token in each key, and let the manifest choose | Right, but a stale holder's uploads are accepted, and pile up for as long as it runs |
| One progress object, replaced with `If-Match` | In a race of 32 writers, S3Proxy 4.4 had several winners on 163 of 200 keys, and let a slow PUT overwrite the winner |
| Numbered links and reserved slots, all `If-None-Match: *` | Chosen. The same race had one winner on 200 of 200 keys, and on 109 of 109 on SeaweedFS 4.18 |

The races were measured before the product was written. Nothing was run against AWS.

## Details that changed on the way

**Finding the tail.** Links numbered upwards need a search or a paged listing. Their keys count down instead, so the first
key of a listing is the tail. Every link also repeats the job's whole small state, so one LIST and one GET tell a reader all
it needs of a group's log.

**Deleting a link reopens its key.** A successor that read the tail, paused, and woke after compaction had deleted the next
link would create its seal there and believe it had won. The first plan was a floor per chain, raised before deleting and
read after sealing. But the tail is never deleted, so it is enough to list again after sealing and see one's own seal. That
needs no further object. The stray seal could still mislead a reader with an old view, so links count their appends, and a
reader refuses a stretch whose counts do not add up. The ledger's floor remains for history: it is what a restore's pin
is checked against.

**A chunk that beats its plug** is deleted and plugged at once, not when the backup ends, as the log's chain never ends.

## What the simulation showed

Each safeguard is taken out of the source in turn, and the seeded simulation must fail.

| Removed | First failing seed | What went wrong |
|---|---|---|
| The seal | 0 | A link from the old holder was accepted after the takeover |
| The plugs | 0 | So was a chunk |
| The token check | 0 | A lower token's seal displaced the current holder |
| The look after sealing | 46 | A stale successor plugged slots that had since been committed, and so destroyed data |
| The floor check when pinning | 7 | A restore pinned a time that had already expired |

We guessed wrongly twice. Without the token check, hundreds of seeds passed at first: the stale successor is stopped by its
lease before it writes data, and the invariant took every seal to be harmless. It now counts a stale seal at the tail.
And we expected the missing look to cost only garbage. It loses data, because plugging deletes what it finds.

## A bucket that was put back

A holder reads its last link before and after it writes the next, so it notices a bucket that was put back. It, or a log's next holder, removes a link that landed beyond the hole.
