# A mended withdrawal grew over a sound kept backup

Found by a model that wrote none of the code.

- **How it showed.** A backup that was held after a repair was refused as wrong, once the floor had passed it and a later image.
- **Cause.** A finding ends at the first sound image that is still stored. Retention dropped that image, and the end moved on to the next. A check fixed the end, but up to an hour later.
- **Fix.** `ExpiryRule` stores the end before it raises the floor past that image.
- **Test.** `HeldBackupTest.aMendedWithdrawalDoesNotGrowOverALaterOneWhenItsImageExpires`.
