# With `--prefer-tag`, one faulty host kept a backup from its healthy peers

Found by a model that wrote none of the code, with a tagged member whose agent died at each copy, or whose large uploads hung.

**How it showed.** Fifteen attempts in a row went to that host, and the backup failed. Without the tag a peer finished it.

**Cause.** The others waited 7 s before every claim, and the tagged agent 1 s after a failure, or not at all after a restart.

**Fix.** After two attempts in a row without progress, the host that failed last waits instead. The lease has both facts, so a restart changes nothing. One failure keeps the lead, as that may be a plain restart.
The copy may then read from a member that the operator wanted to spare.

**Test.** `TaggedLeadTest`.
