# With a machine lost, a restore by files left its shard without a primary

Found by freezing one secondary and its agent as the builds began. Earlier tests killed them, and a killed server refuses connections at once.

- **How it showed.** A restore of two small shards took 59 s, and that shard took no write for over 20 s of it. The data was right.
- **Causes**, each with the restore's time once it was mended too. One run each, on a busy machine.

| Cause | Fix | Seconds |
|---|---|---|
| The primary's heartbeats still had its restarted peer as down, so it stopped without stepping down. Had it stepped down, it could have stopped before its vote | `HandOver` asks the peers themselves, and waits for the election | 29 |
| The new primary waited 8 s for the frozen member's heartbeat, in case that was ahead | None can be ahead of the old primary, so that catch-up is ended | 43 |
| A primary that has just started has no verdict on a silent member. The holder took that for its return, and began the wait for an absent member again. The 8 s had hidden this | The last verdict stands | 24 |

- **Left.** Each of the two remaining members is down for about 2 s in its turn, and majority writes wait for that.
- **Test.** `MongoMemberServerIT.besideALostMemberAPrimaryHandsOverToAPeerThatItStillTakesForDown` for the first. The other two only cost time, and have no test.
