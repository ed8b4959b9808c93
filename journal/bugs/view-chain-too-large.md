# A restored view made a chain too large to read

Found by a model that wrote none of the code.

**How it showed.** A restored and a live view had 9 MB of pipeline each, and one read from the other.

**Cause.** The check of views knew the server's limit on depth, and not that on size.

**Fix.** It adds up the pipelines too.

**Test.** `ViewGraphTest.aChainMayNotOutgrowSixteenMegabytes`.
