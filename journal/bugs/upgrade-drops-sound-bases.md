# The upgrade dropped sound bases for a copy that was known to be damaged

Found by a model that wrote none of the code.

- **How it showed.** Release 0.2.0 had folded a base while a full backup ran, and later lost an object of that backup's image, which cost it 4 s. After the upgrade every time since that backup was withdrawn for good.
- **Cause.** `Lines` let the copy overrule such bases whether or not it could be read, and the compactor dropped them.
- **Fix.** Such a base stands if a withdrawal for damage lies between the copy and it, unless the copy may have mended wrong history.
- **Test.** `LinesTest.theBasesThatHidAnImageStandInForItIfItIsDamaged`.
- **Damage that is found after the upgrade** still cost those times, as the compactor dropped the bases before it read the copy. They now stay while the copy itself serves their times, and go in the link that commits a base folded from it. See `LinesTest.alsoIfTheDamageIsFoundOnlyByCompaction`.
- **Not chosen.** Keeping overruled bases until they expire: they would stand again as soon as compaction had sorted the copy and the ledger had dropped it.
