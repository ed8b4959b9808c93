# A repair left accounts half restored

**How it showed.** A model that wrote none of the code made a `restore --users` fail in its switch, and repaired the cluster without `--users`. That was done, and `status` was content, with 139 roles as at T and 456 as they were later.

**Cause.** The dirty mark recorded the collections that the restore had begun to change, and not that it restored accounts.

**Fix.** The mark records that too, and says so. A repair without `--users` is refused, as one with a smaller scope is. A mark that 0.2.1 left lacks the field, and is taken as before.

A copy with `--as` is never dirty, but with `--users` its failure in the switch said "No existing data was changed". It now names the accounts.

**Tests.** Two in `StateTest`.
