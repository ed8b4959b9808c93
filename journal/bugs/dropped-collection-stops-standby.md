# A dropped collection with an ambiguous update stopped a standby

Found by a model that wrote none of the code.

- **How it showed.** The standby stood still, and `promote --latest` was refused, though that time could be exported. A full backup did not help.
- **Cause.** A dropped collection's copy is brought to just before the drop. The store could not give one document at that time, so every step failed.
- **Fix.** Such a copy only saves a load, so it is given up. The same goes for any copy while a promotion first ends a step that was cut short: the move to the promotion's own time loads it anew.
- **Test.** `StandbyFaultsIT.itGetsPastAnAmbiguousUpdateOnceTheCollectionIsDropped`.
