# A long-paused standby needed two resumes

**How it showed.** In a run of the checker, a pause outlasted the source's window. After `standby resume`, a shard's new load failed, and the standby paused again.

**Cause.** The horizon stands still in a pause. The follower saw the resume before the leader had looked at the store again, and loaded at the old horizon, which had expired.

**Fix.** A resume marks the leader's last sighting as outdated, and followers rest until the next.

**Not chosen.** Forgetting the horizon: `status` computes the backlog from it, and would have called the standby ready.

**Test.** `StandbyStateTest`. A later run of seed 13, with a config shard in the standby, 209 faults and `old_disks`, paused twice, once for each shard, and neither load failed.

**Left.** A resume allows only the loads that the pause has reported. A shard that meets the same gap later pauses the standby again.
