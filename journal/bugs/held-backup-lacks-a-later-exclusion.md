# After a move to a copy, a kept backup silently lacked a collection

Found by a model that wrote none of the code.

- **How it showed.** `copy`, `backup --keep 7y`, `init --exclude shop.audit`, and a move to the copy. The backup was listed as done and kept, and its restore called that collection excluded.
- **Cause.** The copy's log catches up by today's list, and the backup was given back as soon as the log had its time.
- **Fix.** The cluster's note of a backup has the names that were excluded then. Any other that the store lacks at its time is withdrawn, in that store alone, so `status` and the alert say so.
- **Wrong guess.** That the store need be read only if today's list has a new name. It can have been included again by then.
- **Not chosen.** Not giving it back: a bucket that was put back has no other store with the rest. An ordinary withdrawal would also bar the store that was left, which is whole.
- **Test.** `DoneBackupsTest.whatWasExcludedBeforeThatStoreCaughtUpIsWithdrawnThereAlone`.
