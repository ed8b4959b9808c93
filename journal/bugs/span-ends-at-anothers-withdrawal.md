# Another collection's withdrawal ended a span early

A model that wrote none of the code found this.

**How it showed.** `undo`, `diff` and `changes` exited with 0 and missed the newest damage.

**Cause.** The default `--until` came from the whole cluster's window.

**Fix.** It comes from the window of what the command names, as does `latest`. An end that is over a minute old is reported.

**Test.** `SearchIT.aSpanEndsAtTheNewestTimeOfWhatItNames`.
