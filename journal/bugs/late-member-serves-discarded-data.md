# A late member served discarded data after "done"

Found by a model that wrote none of the code.

- **How it showed.** With a member's agent dead, reads through a router with `secondaryPreferred` returned a discarded document for about 30 s after the restore.
- **Cause.** Such a member stays a secondary while it crawls through the brake, and again when it has taken its files and has yet to replay the switch.
- **Fix.** Maintenance mode, set by three parties. The leader sets it before the block and under it, waiting 2 s at most, and the group's other agents set it on a member that returns (`MembersWithoutFiles`).
  They do so only after the arm has landed, and over the connection that showed the lack, so that run of the server is sure to end and nobody has to end the mode.
  The member's own agent sets it at each start, and ends it once the member has applied what its group had when the restore ended (`OutOfService`). That time is on its disk.
- **Options.** Before the arm, a cancelled restore would leave the member in maintenance with nobody to end it. A hidden member would stay hidden through restarts, but that changes the operator's configuration and still serves direct reads.
- **A trap.** A member in maintenance answers no query, so its agent cannot read the tripwire. It now takes the checkpoint and stops the member without that, and the checks under the lock decide.
- **What it leaves.** The server forgets the mode at a restart, so each start has a moment before the request lands: 0.1 to 0.7 s in five starts on 8.0, by the server's log, at a load of 40 to 90.
- **Test.** `SimulationTest.aLateMemberServesNothingUntilItHasPassedTheSwitch`, and `FilesLateMemberIT` for a member with no agent.
