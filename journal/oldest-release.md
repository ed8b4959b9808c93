# One check for agents that are too old

**Problem.** Each feature that an older agent would misread had a gate of its own: a name in the heartbeat, and a refusal or a fallback where the feature is used. Release 0.3.1 has 17 such names beside those of the
restore protocol. Only its agents must run beside those of 0.4.0, so none of their gates could act in a supported upgrade.

| Option | Outcome |
|---|---|
| Delete the gates, and check nothing | An operator who skips a release could get a wrong restore or undo, and no warning |
| Compare the version in the heartbeat | It cannot tell: 0.3.1 still calls itself 0.3.0 |
| A new agent takes no work beside an older one | One forgotten host would stop the log of the whole cluster |
| **Commands refuse beside an agent that lacks the last feature of 0.3.1** | Chosen. `LiveAgents.requireUpgraded` names the hosts. Backups and the log go on, as stopping them protects nothing |

An older agent can also start after the order. So every restore and undo now needs writer version 3, which 0.3.0 lacks. A restore used to need only 2.

**What stays.**

- The heartbeat still has all the names, in `OldestRelease`, because the commands and agents of 0.3.1 look for them.
- The gates for features that 0.3.1 lacks, and `OldWording`, by which its agents tell causes apart.
- `BlockBudget.canGoBack` and `Undos.sealsIds`. The first guess was that the one check covers them. But a command of 0.3.0 never runs that check, and new agents cannot hide from it: it asks only for names that 0.3.1 needs too.
- The number of the restore protocol, by which a later release can keep this one's command out.

**Tests.** `RequiredJobsTest` has what 0.3.0 and 0.3.1 advertise. `AgentFaultsIT` and `ForgetIT` meet the refusal on a real cluster.
