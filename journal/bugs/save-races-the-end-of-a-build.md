# A save raced the end of a shared build

- **How it showed.** `SharedBuildTest` failed once on a busy machine: `progress.bson.new` was gone before it could be renamed. It was never released.
- **Cause.** The thread that pulls the last stretch marks it as present, and then saves. The build's own thread saw that nothing was missing, and finished the tables meanwhile. A save deletes every file that it does not name.
  Before members shared, one thread did both in turn.
- **Fix.** `Receiver.complete` waits for a stretch that is being counted.
- **Test.** `SharedBuildTest.noTableIsFinishedWhileTheThreadThatBroughtTheLastStretchIsSaving`.
