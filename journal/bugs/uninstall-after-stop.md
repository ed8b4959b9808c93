# `uninstall` was refused just after the agents had stopped

Found by a model that wrote none of the code.

- **How it showed.** For 40 s it said that agents were running.
- **Cause.** A stopped agent leaves its heartbeat, and any recent heartbeat counted as a running agent.
- **Fix.** The command waits until a heartbeat is renewed, and refuses, or until all have lapsed. That covers an agent that was killed, which deleting the row on a clean stop would not.
- **Test.** `RoutineChangesIT.uninstallingLeavesTheApplicationAndNothingOfCutline`, which used to wait for the refusal to pass.
