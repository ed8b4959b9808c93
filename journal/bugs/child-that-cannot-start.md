# A build that could not start was awaited, or gave no cause

- **How it showed.** A build's JVM hung as it started, and nothing said so. One that exited was reported only by its status.
- **Cause.** Nothing limited the time until a build's first report. If the agent's listener died, the agent waited for a living process to exit. A build whose last report failed did not halt. A private `mongod` got 30 minutes even with no table to open.
  Which of these had struck is not known. Under 18 limits on its address space, which refused it one thread after another, the JVM always exited within 12 s.
- **Fix.** A build that has not reported in 2 minutes has crashed, unless it is yielding to clients. Its agent quotes what the JVM printed. A dead listener ends the wait, and a failing build halts whatever becomes of its report. An empty private `mongod` gets two minutes.
- **Test.** `BuildProcessIT.aJvmThatIsRefusedItsMemorySaysSo` and `oneThatHangsAsItStartsIsNotAwaited`, and `PrivateServerIT`. No test kills the listener or fails the last report.
- **Wrong guess.** The limit was 30 s at first. An older fault case pauses a build for 40 s as it starts, and that build was killed though it was sound.
