# The log stayed off after `init` named an empty prefix and then the copy

Found by a model that wrote none of the code.

- **How it showed.** With a named schedule both commands succeeded, and no agent took the log until the next backup.
- **Cause.** A store with no backup turns the log off, and one with backups only left it as it was.
- **Fix.** `init` of a cluster that has settings turns the log on in any store that has a backup.
- **Test.** `MoveIT.theLogGoesOnInACopyAfterAMistypedPrefix`.
