# An agent that froze in a drop held its standby up until it was restarted

Found by a model that wrote none of the code.

- **Cause.** Only the end of its connection shows that a [`dropDatabase`](late-drop-reaches-promoted-data.md) can no longer arrive. No other client can close that, and a frozen process runs no timer.
- **Fix.** From before its note until the connection is closed, the sender holds a `DeadMansSwitch`: a kernel timer that delivers `SIGKILL` after one lease term, and that a thread keeps winding.
  The kernel then closes the connection. A successor waits one term for that before it refuses. It still goes only by the member's list of connections, so safety rests on no clock.
- **Cost.** An agent that stands still for 7 s during that one command dies, and its service manager starts it again.
- **Not chosen.** A throwaway login for the command, which a successor would drop: it needs logins and passwords. Holding the command's `clientOperationKey` in another operation: an election ends that one.
- **Left.** The kernel does not kill a container's first process in this way, and there is no such timer outside Linux. A whole machine that freezes holds the standby up until the member's keepalive closes the connection.
- **Tests.** `StandbyNamesIT.anAgentThatFreezesBeforeItsDropArrivesIsKilled`, and for the rest the expected failure `aFrozenSenderOfADropHoldsUpNoPromotion`.
