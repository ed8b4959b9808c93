# Going on with a majority

**Problem.** A restore by files waited for every member that made progress, so one slow disk among 144 turned about 75 s into 199. A member that was down came back by an
initial sync, which takes many hours at 750 GB.

A member can take its files after the arm has stopped it only if its last checkpoint lies between the tripwire and the arm.

| Way to that checkpoint | Result |
|---|---|
| `fsync` once the tripwire is committed | Works for a member that is up. One that returns later meets the arm first |
| A brake, and that `fsync` | Chosen. Small updates of the tripwire cost about 21 ms each with the ballast, and 0.3 ms without |
| `recoverToOplogTimestamp` | A replica set member ignores it |
| `startupRecoveryForRestore` on a cut oplog | On 7.0 it left later inserts under the old time |

**The brake's length.** From 8.0 on a `shutdown` first applies all that was fetched, so the member waits out the whole brake. At a load average near 100, with 1,000 updates, it was back
after 61 s on 8.0. With 600 it took 33 s on 8.0, 30 s on 8.3 and 11 s on 7.0, one run each. The agent had its checkpoint about 3 s after its start.
To serve a member that is started with no agent, the brake would have to outlast the server's own 60 s checkpoint on the fastest machine. Every other late member would then wait for
minutes. That member was at first synced afresh. The cut of the oplog, below, turned out to give it another pass through the brake once its agent is there.
That cut is at the tripwire. One at the member's own checkpoint was declined in all three runs that tried it, probably as the new primary's young oplog did not reach back so far.

**The count that was one short.** From 8.0 on a member writes its oplog far ahead of what it has applied. After the arm it replays that tail as it starts, and the server does not count
what it replays: 20,000 against 20,001. The simulation found a second effect: a tail that holds the next restore's arm leaves no chance of a checkpoint.

| Option | Verdict |
|---|---|
| Count the tail offline | After a crash its end is in the journal, which we do not read |
| `validate` afterwards | It locks the collection for as long as it reads it |
| Have the server cut its oplog at its checkpoint, by `oplogTruncateAfterPoint` | Chosen: 20,001 on all three releases. The member has acknowledged that tail, so the others must first commit a write without it |

**Who waits by default.** A shard with a late member cannot lose another until that build ends. That is a fair price where the restore replaces all its data anyway, so an `--only` that leaves
under 1% of a shard's bytes alone counts as whole, and every other waits. A group that holds the control tables waits too: after a second loss its late member could not read what to build.

**The oplog's length.** The average rate of a young oplog is that of the load that began it: it gave under 7 minutes where the writes of the moment gave hours. So an oplog that is under half full goes by the slower of the two.

**Not tried.** Real sizes and separate machines; power loss. A member that [falls off the oplog as it takes its files](bugs/late-member-stays-too-stale.md) has only been simulated.
