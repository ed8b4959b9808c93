# A load ran a secondary out of open files

Found by a model that wrote none of the code.

**How it showed.** The secondary's limit was lower than its primary's.

**Cause.** Only primaries were asked about files and disk.

**Fix.** Every secondary that answers is asked too.

**Test.** `UnequalMembersIT.aLoadIsRefusedIfOnlyASecondaryCannotOpenItsFiles`. No test fills a secondary's disk.
