# The test of a damaged object no longer made a rewind meet it

Found by a full run of the tests.

- **How it showed.** In `FailedRestoreIT`, a rewind was refused, safely, because the present was withdrawn. The test wanted it to name the damaged object. Four later methods then failed on the state that it left.
- **Cause.** A rewind now [reads the primary's snapshot](../rewind-from-snapshot.md), and only samples the store. It passed the flipped bits, and compaction met them first.
- **Fix.** The test has each shard elect another primary, so that the documents come from the store again. Its assertions are unchanged.
