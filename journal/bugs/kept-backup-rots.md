# A kept backup could rot unseen

Found by a model that wrote none of the code, by flipping a bit in one. It stayed on offer, as the manual then admitted.

**Cause.** The self-check listed kept backups but did not read them, because they can be many times the size of the window.

**Fix.** They are part of the same pass. Its rate is still capped, so a very large set shows as an overdue check.

**Test.** `ChargeTest.aKeptBackupThatRotsIsWithdrawn`.
