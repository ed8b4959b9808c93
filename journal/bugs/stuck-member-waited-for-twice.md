# A stuck member was waited for in each step

Found by a model that wrote none of the code.

- **How it showed.** Beside a hidden member under `fsyncLock`, a restore by files of 11 s took 255 s, and `status` gave no reason.
- **Cause.** Each task and each holder timed the member's silence anew. Its move from the format check to the tripwire also passed for progress.
- **Fix.** The member's agent keeps the one clock, and reports it with the cause. A holder adds the report's age, but never enough to stall a member by that alone, as the age may span two machines' clocks.
- **Test.** `MemberStepsTest.theClockOfALockedMemberRunsOnFromItsFormatCheckToTheTripwire`, `MemberProgressTest`.
