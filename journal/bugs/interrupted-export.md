# An interrupted export left documents behind

Found by a model that wrote none of the code.

- **How it showed.** After Ctrl-C the folder kept a hidden `.partial`, and the next export into it was refused.
- **Cause.** The cleanup was in a `finally`, which a signal does not run.
- **Fix.** `PartialDump` removes the folder from a shutdown hook. An export also clears a lone `.partial` whose lock file no process holds, which covers a kill.
- **Test.** `LongExportTest.itClearsWhatAKilledExportLeft` and `itRefusesTheFolderOfAnExportThatIsRunning`. The hook was checked with a real signal, and has no test of its own.
