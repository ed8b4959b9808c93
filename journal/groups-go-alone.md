# Each group goes through a restore by files alone

## The problem
On 48 shards of three, with 630 MB each, a restore by files took 68 and 82 s. Three such shards took 24 to 27 s. In the faster run 96% of all bytes were built after 26 s, and
writes were blocked only at 54 s. The leader gave out twelve tasks and waited for all groups after most, so the time was the sum of each step's slowest group. It worked out
where it was from which tasks it had given out. And if one group could not take its files, every group's were dropped and loaded: over five hours at 750 GB a shard.

## The design
`GroupState` lists nine states. A holder saves the state in its lease before it acts on it, so the lease fences every decision. The leader only says how far a group may go:
to the request, which needs no staging, and then to the end. A config shard, whose holder is the leader, also waits for the others' restarts. Each group reports one sum that stands
for the parts that it filled, however it filled them, and one time up to which it has watched them. So the leader need not know what was loaded where.

What turns out to be unwritable is now loaded after the restarts, beside the server's index builds. Before, it was loaded first, and a time series with a far date then made
its whole group load, because a restart would have made the server forget that date.

## Loading on one group only
Once a member has taken files, the members differ in staging, and no insert or delete makes them equal. The collection must be dropped, but its UUID is shared with the other shards.

| Option | Verdict |
|---|---|
| Drop it through a router, and load everywhere under a new UUID | What was there. Every group pays for one |
| Drop and create it on this group, in one `applyOps` behind the command fence | Tried first. The server refuses the agents' role, on 7.0 and 8.0, where it takes the same create alone |
| Ask for a superuser | No |
| Send the create alone, and repeat it on any doubt | The server's code for a create whose UUID exists renames that collection. So a late one would take the live collection's name away. Read, not tried |
| Fence the drop; note each create in the lease, and send it once | Chosen. If a create was never answered and has not arrived, the restore fails with nothing changed. That needs a second fault within one command |

## What the model and the simulation showed
The exhaustive model of the swap got three more phases: dropping the tripwire, emptying and loading. A group may give up at any moment after the tripwire, even with the arm sent.
It passes with one restore and one fault (1.4 million states), and with two restores and none (31 million). Larger cases were not run again. It has one shard, and treats emptying as one fenced step.
A member serves wrong data if any of these is taken away:
- the tripwire is dropped before staging is emptied;
- staging is emptied before the load;
- a late emptying is refused;
- a member's offline test wants the tripwire's own UUID, and its ballast. The ballast test used to be dispensable.

The simulation now runs `GroupFiles` itself. Without the emptying it fails at seed 9. Without the tripwire's drop it first fails at seed 1,281, which is too rare to rely on, so `GroupFilesTest` checks that order.

## A wrong guess
A client's write to staging makes a member's counts wrong, so the group could give up before the search of the oplog had seen the write. It would then load, and succeed or fail by chance. The holder now searches once more first.

## Older agents
An older leader would know nothing of the groups' states. The command refuses while an older agent runs, and the request carries `leastWriter: 2`, so that one which starts later takes no part.
A restore by files that an older release began fails when a newer agent gets a part in it.

## Not measured
What this gains on 48 shards. One machine cannot show it, as its shards take turns on the same cores.
