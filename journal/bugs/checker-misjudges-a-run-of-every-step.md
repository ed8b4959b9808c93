# The checker misjudged a run of every step

**How it showed.** One run on MongoDB 8.3.7 that was to take every step (seed 901) reported two violations, and ended after 13 steps because a shard had no primary. CI's runs take fewer steps each, and had never put these together.

**Causes.** All three were the checker's.

1. It expected a copy made with `--as` to keep its TTL. The manual says that such an index stays plain until `resume-ttl`, and it did.
2. It knew the tripwire's exit by the words "this member missed a restore". 8.3 cuts the entry short in its log, before those words, as the manual says. So a member with an old disk that exited as it must counted as a crash.
3. A member with an old disk is a secondary for the few seconds until it replays the tripwire. The checker took it for well, and in the very second in which it exited, emptied the disk of a second member. One member of three was left. The agent rightly refused to sync its member afresh, as it might have held the only other copy of a write.

**Wrong guess.** The shard's loss looked like a member that its agent had failed to bring back.

**Fix.** The checker requires the plain index, so a copy that expires is now a violation. It knows the tripwire by its error and its namespace. A member with an old disk is well only once it has caught up to the time of its return.

**Test.** `scripts/check --mongodb 8.3.7 --seed 901` with every step in `--opening`. It then got to [its 34th step](rewind-crawls-on-a-throttled-store.md).
