# A second store

## The problem

One bucket is one region and one account. An operator's trial used `rclone sync` on the live store, and the result verified 3 times of 3. But such a tool copies in key order:
a group's `links/` come before the `slots/` that they name, and every log before the ledger with its dirty spans. Killed halfway, the copy offers times that it cannot restore, or
should not. And it copies a wipe.

## Options

| Option | Verdict |
|---|---|
| The bucket's own replication | No order at all, and only within one vendor |
| Agents write to both stores | Their credentials would reach both, and either store's outage would stop the log |
| List and copy everything, links last | It copies garbage, and cannot tell an object that compaction has removed from one that is lost |
| Copy what one state names, and commit with one new record | Atomic, but every reader would need a new request and a new rule, and release 0.1.0 could not read the copy |
| **Copy what one state names, then its records in a safe order** | Chosen. The copy is an ordinary store, which agents can carry on |

Only the last was built; the others were rejected by reasoning.

## The order

| Step | Why there |
|---|---|
| Erasures and TTL pauses | Too early does no harm |
| Runs and manifests | They count for nothing until they are named |
| Outcomes that the copy's ledger awaits | New layers may have expired what came before those images |
| Each group's newest layers link | The new ledger may drop an image that only these replace. New log links need them too |
| The ledger, then the other lists | The withdrawals forget what is below the new floor |
| Log links, one by one, oldest first | Only these add times. Each is the end of the log as soon as it is there |

`StoreCopyTest` checks the copy against a model after every such write, through two weeks of compaction, expiry and kills. It fails if the logs go before the ledger, if the ledger goes before the layers,
or if the newest link goes first. The second of those passed until a case with a rewritten image was added.

## What it leaves

- If the whole copy is below the store's floor, no order helps: between the first group's layers and the last group's log, the groups have no time in common. The command asks first.
- If a restore by files read a time at the very floor, one group's new layers can drop a source that another's old layers still read. Those times then fail until the run ends. They are never wrong.
- An object that changes in the copy is [mended](bugs/copy-keeps-changed-object.md) within a week, not at once.

## Wrong guesses

- "Delete from the copy what its own records do not name." That removes a killed run's progress, and an overlapping run's objects. Slots beyond the copy's newest links are kept, and so is all that the source still has.
- "Read the ledger first, as every reader does." A reader can miss a dirty span for a moment, but a copy would miss it until its next run. The records are listed before and after the logs are read, and must not have changed.
- "Pointing `init` at a copy carries the log on." It stopped the log until the next backup, which the test on MinIO showed.

## A new folder in the store

`copy` takes the newest version from every top-level folder of versions. Any other new folder must be added to `copy/StoreCopy`.
