# A name could send commands to the terminal

Found by a model that wrote none of the code.

- **How it showed.** An escape in the name of a script, collection or field came out of `restore --dry-run`, `diff` and `undo --dry-run` as it was.
- **Cause.** Each command had to remember to filter each line.
- **Fix.** `PrintableWriter` filters all of standard output and error. Only the progress line, which filters its own text, goes past it. Help is no longer in colour.
- **Test.** `MainTest.noNameSendsCommandsToTheTerminal`.
