# A lagging majority cost a backup its holder

- **How it showed.** `LaggingShardIT.aLaggingMajorityDelaysOnlyTheLastStep` failed once. The holder beside a stopped secondary made no progress for 9 s, and its successor's seal counted as a copy that had not gone quiet.
  The class then ran to its time limit: the failure had left both secondaries stopped, so no later write could commit.
- **Cause.** A finished copy waits until its member has committed the stored log's last entry. The log's member may have fetched one entry more before both stopped, and that wait counted as a stall.
  The failed run had no stack trace. This is the one wait there that reports no progress, and the test below shows it stalling.
- **Fix.** The wait counts as progress while a primary answers and the member is within 3 s of the majority. The class resumes replication after each test.
- **Wrong guess.** The first fix also went on waiting when no primary answered. A holder that was cut off from its peers, and still reached the config group, would have kept its lease for good.
- **Test.** `TailIT.aCopyThatAwaitsTheLogsLastEntryStallsOnlyIfAPeerCouldDoBetter`.
- **A successor's wait** for the chunks' witness counts as progress too, but only while the primary has not committed that entry either. Otherwise a peer can go on copying. The test is `TailIT.soDoesOneThatAwaitsWhatItsPredecessorHadSeen`.
