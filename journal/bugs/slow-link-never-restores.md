# On a slow link a restore downloaded without end

Found by a model that wrote none of the code.

- **How it showed.** At 600 KB/s, 40 MB were not restored after 145 MB had been downloaded.
- **Cause.** Each reader kept 16 requests of 2 MiB open, and each was timed as if it had the link to itself. They timed out together and were sent again.
- **Fix.** `store/LargeTransfers` limits the bytes that all of a store's large reads have open, from 4 MiB up while replies are quick. Waiting for a turn does not count against a timeout. A smaller `RequestWindow` would not do, as each reader has its own.
- **Test.** `LargeTransfersTest`.
- **Left.** Uploads, and reads of 64 KB or less, do not take turns.
