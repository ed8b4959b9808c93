# A long-paused standby needed two resumes

**How it showed.** In a run of the checker, a pause outlasted the source's window. After `standby resume`, a shard's new load failed, and the standby paused again.

**Cause.** The horizon stands still in a pause. The follower saw the resume before the leader had looked at the store again, and loaded at the old horizon, which had expired.

**Fix.** A resume marks the leader's last sighting as outdated, and followers rest until the next.

**Not chosen.** Forgetting the horizon: `status` computes the backlog from it, and would have called the standby ready.

**Test.** `StandbyStateTest`. The checker's run was not repeated.
