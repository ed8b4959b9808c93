# Times stayed on offer that an ambiguous update had made unrestorable

Found by a model that wrote none of the code.

- **How it showed.** `list` offered a time, or a backup was done, and its restore failed on a document that repeats a field.
- **Cause.** Three. The log did not count a diff's section `i`, which the fold does. The later look folded only the collections of the present, on the newest base, at the present. Slices that fill a gap lost their notes.
- **Fix.** The log counts `i`. `AmbiguityCheck` takes each note to every base that serves its times. `AmbiguitySearch` looks at a dropped collection just before its drop, and goes by the states that the fold leaves out, so a later delete or replacement hides nothing either. The notes of a filled gap are kept, and are new to the next look.
- **Cost.** An update that adds a field now has its document looked up by the log, within the same 2 s a round.
- **Test.** `DiffPropertyTest`, `BackupJobTest.itsTimesAreWithdrawnWhateverHasHiddenItSince` and `UnexaminedTest`.
