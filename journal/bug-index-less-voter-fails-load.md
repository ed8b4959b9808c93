# A voter that builds no indexes failed the load

Found by a model that wrote none of the code.

**How it showed.** A shard had a voting member with `buildIndexes: false`.

**Cause.** Beside one, the server refuses the commit quorum `majority`.

**Fix.** The quorum is then a number: a majority of the voters that do build.

**Test.** `UnequalMembersIT.indexesAreBuiltBesideAVoterThatBuildsNone`.
