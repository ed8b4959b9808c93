# A rewind left an earlier restore's deferral open

Found by a model that wrote none of the code.

- **How it showed.** A rewind went to a time without an index that was still deferred. The agents built it again afterwards.
- **Cause.** A restore only opened deferrals. A load ended the old one by changing the UUID, which a rewind keeps.
- **Fix.** A restore ends the open deferrals of each collection that it restores, as it does its pauses of expiry.
- **Test.** `DeferredIndexesTest.aRewindToATimeWithoutItDoes`.
