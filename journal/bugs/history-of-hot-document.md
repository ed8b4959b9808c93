# `history` of a hot document ran out of memory

Found by a model that wrote none of the code.

- **How it showed.** 10,000 increments of a 120 KB document ended the command with an `OutOfMemoryError`.
- **Cause.** It kept both sides of each of the last 10,000 writes, and with `--json` built the answer as one string.
- **Fix.** `NewestRevisions` keeps 64 MB at most. Past that it counts in one replay and prints from a second. JSON is printed a version at a time.
- **Test.** `NewestRevisionsTest`.
