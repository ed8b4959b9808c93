# The last release's command did three things wrongly beside new agents

**How it showed.** A model that wrote none of the code upgraded the agents, and went on with 0.2.1's command. Its `undo` said "failed" though it had run. Its `forget` recorded the erasure, failed, and left the id in `conflicts`. Its `init --max-rate` ended `--protect` without a word.

**Cause.** New agents still advertised the three features that this command asks for. But they seal an undo's conflicts, which it cannot read, and the backup rules have a field that it drops.

**Fix.** They advertise none of the three, so that command refuses before it changes anything. Its message calls the agents too old, which cannot be changed; the changelog explains it. The new `forget` now waits for every agent's upgrade, as a restore does. That command asks for no feature when it clears the last rule, so protected rules also carry `leastWriter` 2.

**Not chosen.** Leaving the conflicts unsealed until the command is upgraded: agents cannot know when it is.

**Tests.** `RequiredJobsTest` and `BackupRulesTest`.
