# Defaults that destroyed or leaked

## Problem

A trial of release 0.1.0 as a new operator, and a review of its security promises, found slips that cost the history or gave away documents.

| Slip | Result |
|---|---|
| `init --retain 3M`, meant as months | Three of four backups were gone in 10 s. The grace before deletion is a fraction of `--retain`, so it shrank too |
| `init` in a shell without the agents' key | A plain store. The one agent that also lacked the key uploaded readable data |
| Another store's key file at the path for 6 s | Log links that no single file could read |
| An `operator` login runs `init --store` with its own bucket | It reads every document there |
| A `restore --id` meets a unique index | The server's message, with the value, appears on the status page, which has no login |

No test saw the missing privileges either, because nearly all clusters in the tests had no logins.

## A shorter retention

| Option | Verdict |
|---|---|
| Refuse `M` and ask | Needed, but a script with `--yes` still destroys at once |
| Raise the floor at once, and delay only the deletion | The floor never falls, by design, so the times would be stored and not restorable |
| Save the short value with "but keep the old one until X" | An agent of 0.1.0 drops the field that it does not know, and expires at once |
| **Keep the old value, with "shorten to S at X" beside it** | Chosen. Losing the field loses only the shortening. A chore swaps them, so compaction and `prune` needed no change |

The grace is one fixed day. A lower-case `m` still means minutes, as the manual promised; the question and the grace cover it.
The same slip had a second form: `init` on a cluster that has lost its settings took 7 days for a store that held 90. That now counts as a shortening.

## Which store agents accept

| Option | Verdict |
|---|---|
| A list of allowed stores in each agent's environment | Safe only if every deployment sets it, and a move means restarting 147 agents |
| Each agent pins the first store that it sees | Breaks every planned move, and a container forgets its pin |
| Refuse in `init` alone | The role can write the settings row without the command |
| Move the settings to a table that `operator` cannot write | Agents of 0.1.0 read the old row during an upgrade |
| **A second table that names the one approved store** | Chosen. It is checked where every write to the store passes, once for each address |

A cluster with no approval takes the one in its settings when the first agent starts, so an upgrade needs no step. That leaves a window:
a row forged before any agent has ever run is believed. The first real `init` replaces it.

## Keys

Checking the file against the mark only when it changes was not enough. A copy from before a rotation opens the mark and not the newer objects,
so a file must also hold the key that is in use. And a bucket can be emptied and begun under another key while an agent runs, so a writer reads
the mark again every 30 s.

## The status page

Cutting each message at its first brace or quote was the first idea. It fails on messages such as `language override unsupported: VALUE`.
The page now leaves out every cause that an agent reported, whatever it says.

## Logins in every test

The test kit now gives each cluster a key file and one user for each role. Of about 80 classes, five needed a change: they sent commands that only
`root` or a member may send, or replaced the users under their own client. The application's user is not `root`, as `root` passes the write block.
