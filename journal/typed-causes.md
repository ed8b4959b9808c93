# Typed causes

What may code conclude from a message?

Nothing. A review by a model that wrote none of the code found three places where rewording a sentence would have changed behaviour, and a search found more.

| It decided | By | Now |
|---|---|---|
| Whether a group fails or loads, and whether a member may be left behind | The start of a member's note | `MemberReport.Fault` |
| Whether a backup or restore waits out an outage | The store's address within an agent's fault | `AgentFault.Kind` |
| Whether all agents see another store | The whole text of that fault | The same |
| Whether members keep their builds after a failure | The store's address within the verdict | The row `LostStore` |
| Whether a gap in the log is a shard's removal | The gap's reason | `Gap.isRemoval` |
| Whether an attempt ended in a death | The end of its cause | `FailedAttempts.died` |
| What a withdrawal is for, in four ways | The start or end of its reason | `Withdrawal.Ground` |
| Which advice a promotion and `doctor` give | A refusal's text | `Refused.Ground` |

Release 0.3.1 writes none of these fields, and drops them when it rewrites a record. So each is optional, and where it is missing the sentence is read as before.
`OldWording` holds those sentences, which new records must keep for as long as such agents may run. A withdrawal fills its ground in as it is read, so that copies of it still compare as equal.
The first version lost the ground where a finding is copied to a collection's later names, so the finding was stored twice. `BackupJobTest` caught that.

Two kinds of text are still read.

- **Other programs' messages,** where they give no code: the driver's failed connections, some of MongoDB's errors, Google's missing object and a full disk.
- **The list in a done backup's `reason`,** whose form is part of the [stored format](../docs/format.md#outcomes). A second copy would double it in the ledger, and it only feeds a plan's remarks.
