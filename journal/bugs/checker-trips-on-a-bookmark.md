# The checker took a copy's bookmark for a link

Found by a model that wrote none of the code, in a run of `scripts/check --standby`.

- **How it showed.** After its last promotion the run ended early with `IllegalArgumentException: 12 > -4`, before the store's fences were judged.
- **Cause.** `copy/read-back/KEY` is empty and ends in another object's key. The checker decoded whatever had `/links/` in its key. With `/slots/` it would have called the bookmark's removal a deleted plug.
- **Fix.** It passes over that folder. An empty link anywhere else still ends the run.
- **Test.** None but the checker's own runs with `--standby`, which all end with a `copy`.
