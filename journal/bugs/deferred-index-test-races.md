# A test of deferred indexes failed by chance

- **How it showed.** `DeferredIndexesIT.itFollowsItsCollectionAndEveryReaderOfThatTimeKnowsOfIt` missed the index of a renamed collection, once, on a busy machine.
- **Cause.** The test lets the builds go and then aborts them. The server's log shows one ending 18 ms after the drop had begun. Cutline rightly took that index for built, and then dropped by a client.
- **Fix.** The builds are held at a later fail point, at which they can be aborted. No assertion changed.
