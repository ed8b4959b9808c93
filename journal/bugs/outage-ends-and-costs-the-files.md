# A shard was loaded just as its store came back

Found by a model that wrote none of the code.

- **How it showed.** `scripts/bench-restore --size 100MB --outage 360`: once the outage had ended, "no majority of the members can take the files (no progress)".
- **Cause.** An outage excuses a member's silence, and its clock runs on. The excuse ended with the first answer, before the build's next step. A report in between showed six idle minutes, against a limit of five.
- **Fix.** The end of an outage counts as progress.
- **Test.** `MemberStepsTest.anOutageThatHasJustEndedDoesNotCountAsStandingStill`.
