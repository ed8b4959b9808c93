# `history --until` past the end of the log lacked the last writes

Found by a model that wrote none of the code.

- **How it showed.** While the log lagged, it left out a delete and exited with 0.
- **Cause.** The range was cut to what is stored, without a word.
- **Fix.** Like `diff`, it waits for a log that is about to get there, and otherwise refuses. Without `--until` it says when the log's end is over a minute old.
- **Test.** `SearchIT.aHistoryIsNotCutShortOfItsUntil`.
