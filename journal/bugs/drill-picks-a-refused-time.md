# A drill picked a time that is refused

Found by a model that wrote none of the code.

- **How it showed.** After a jump of cluster time, six drills of six without `--time` were refused, and recorded nothing.
- **Cause.** A drill picks the end of a second. That is a time of day, which has no one meaning where a clock was wrong.
- **Fix.** There it takes the cluster time just before, which has the same data.
- **Test.** `DrillChoiceTest.whereAClockWasWrongItGivesAClusterTime`.
