# A surviving arbiter kept a shard's rebuild refused

Found on a cluster, while looking for the member's fault in the shard's rebuild. An arbiter outlived both data members, and gave its configuration to each empty member as it started.
The rebuild then said that such a member had survived, and must be emptied, which could never help.

**Cause.** Neither the manual nor the refusal knew of arbiters.

**Fix.** Both say that the arbiter must be emptied first. The refusal is right, since the old configuration must be gone. An arbiter is never called the better source.

**Test.** `LostShardTest`.
