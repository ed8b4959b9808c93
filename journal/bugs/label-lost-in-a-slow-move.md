# A label was lost in a move to a copy whose log was far behind

Found by a model that wrote none of the code.

- **How it showed.** The labelled backup was never entered in the copy, and its label then restored an older namesake.
- **Cause.** The cluster dropped its note of a backup with no `--keep` at the first look after a move, before the log had reached its time.
- **Fix.** A note with a label stays until the floor passes it.
- **Test.** `DoneBackupsTest.aLabelOutlastsAMoveToACopyWhoseLogIsFarBehind`.
