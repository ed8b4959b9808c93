# A stopped member's swap waited for a stranger that had its build's process id

Found by `ExplainIT` on a busy machine with 32,768 process ids.

- **How it showed.** A member stopped, and its agent did nothing for almost four minutes. The holder took it for stalled and restarted the primary, whose agent hung too, so the group had no majority. Both swaps then ended within a second.
- **Cause.** A finished build's process is closed only when the swap begins, and had long ended by then. For a process that has been reaped, `Process.onExit` looks up the id, and waits for whatever has it now.
  The two builds had been started together, so one stranger's threads can have had both ids. No stack was taken of that run. A small program shows the wait: `waitFor` returned at once, and `onExit` after the 5 s for which another thread had the id.
- **Fix.** `Exits.of` waits by `waitFor`, and every caller uses it.
- **Left.** After two minutes without a sign from a stopped member, the holder still restarts another, as it does beside any member that is down.
- **Test.** `LayersTest.nothingWaitsForAProcessByItsId`. Getting one id again takes a whole round of the machine's ids, which is too slow where there are four million.
