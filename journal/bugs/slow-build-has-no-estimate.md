# A member whose build was slow to start held a restore by files

- **How it showed.** One member's build got a twentieth of the time, on a busy machine. The restore went on without it after about 45 s, in place of 10, and once not within 60.
- **Cause.** A member is left only if its build would not outlast the oplog. It has no estimate until its build first reports, which took 53 s.
- **Fix.** The holder judges such a build as it does one that has reported no bytes yet: as 1% done in the time that it has had. One that has crashed or lacks the store is awaited as before.
- **Test.** `GroupFileSwapTest.oneTooSlowToHaveShownProgressIsLeft` and `unlessThatPaceWouldOutlastTheOplog`.
