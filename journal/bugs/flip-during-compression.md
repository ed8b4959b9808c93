# A bit that flipped during compression could reach a restored file

**How it showed.** By reasoning, when the read-back was made to decompress only one batch of records in 16. The risk was accepted at first, for speed. It was never released, and no flip was seen.

**Cause.** A leaf was checked before it was compressed, and its block got a checksum afterwards. A fault between the two was sealed in with a valid checksum.
The members' digests are of the entries as they came in, so they would still have agreed, and the server would have served the changed document.

**Fix.** Every page is decompressed from the disk again, and the check before compression is gone. That costs [about a ninth](../build-at-size.md#every-page-is-decompressed) of a build's processor time.

**Test.** `TableFileTest.aBitThatFlipsBeforeItsBlockHasAChecksumIsNoticedInAnyBatch`.
