# A repair left accounts half restored

**How it showed.** A model that wrote none of the code made a `restore --users` fail in its switch, and repaired the cluster without `--users`. That was done, and `status` was content, with 139 roles as at T and 456 as they were later.

**Cause.** The dirty mark recorded the collections that the restore had begun to change, and not that it restored accounts.

**Fix.** The mark records that too, and says so. A repair without `--users` is refused, as one with a smaller scope is.

A mark that 0.2.1 left lacks the field. It was first taken for one without accounts, which kept the bug for those clusters. The row still has that restore's request, which now supplies the field.
If a later restore has replaced the request, nothing tells, so the repair must have `--users`. `accept-dirty` is the way round that.

A copy with `--as` is never dirty, but with `--users` its failure in the switch said "No existing data was changed". It now names the accounts.

**Tests.** Five in `StateTest`.
