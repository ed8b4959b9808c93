# A running restore ignored a withdrawal

Found by a model that wrote none of the code.

**How it showed.** The time was withdrawn during the fill, and the restore said done.

**Cause.** Withdrawals were read only at the start.

**Fix.** They are read again just before the first live change.

**Test.** `PartialSwitchIT.aTimeThatIsWithdrawnDuringTheFillIsRefused`.
