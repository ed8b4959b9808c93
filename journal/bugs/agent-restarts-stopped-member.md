# An agent started a member that an operator had just stopped

Found by a model that wrote none of the code.

- **How it showed.** For 30 s after an agent was restarted during its member's restart, it took any stop for its own.
- **Cause.** It waited for its predecessor's request to stop, which could not reach a later run of the server.
- **Fix.** With no request of its own, the watch ends once a later run answers. `FilesFaultsIT` no longer waits round this.
- **Test.** `MemberStepsTest.aNewAgentDoesNotTakeLaterStopsForItsOwnOnceTheMemberIsBack`.
