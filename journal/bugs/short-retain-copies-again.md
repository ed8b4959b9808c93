# With a short `--retain`, the weekly full copy ran about once in each such span

Found by a model that wrote none of the code, with `--retain 15s` and a backup every minute. A tick read every collection a minute after the last full copy.

**Cause.** The schedule looked for the last full copy among the ledger's backups, and took none for "over a week ago". Retention drops that outcome once compaction has replaced its images.

**Fix.** If the ledger has no full copy, it goes by the oldest line of the groups' newest bases, which is when each group was last copied. A line that is unknown or lies ahead counts as old.

**Test.** `TicksTest.withoutARuleItIsAWeekAfterTheLastThoughThatHasExpired`.
