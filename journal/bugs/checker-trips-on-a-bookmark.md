# The checker took a copy's bookmark for a link

Found by a model that wrote none of the code, in a run of `scripts/check --standby`.

- **How it showed.** After its last promotion the run ended early with `IllegalArgumentException: 12 > -4`, before the store's fences were judged.
- **Cause.** `copy/read-back/KEY` is empty and ends in another object's key. The checker decoded whatever had `/links/` in its key. With `/slots/` it would have called the bookmark's removal a deleted plug.
- **Fix.** It passes over that folder. An empty link anywhere else still ends the run.
- **Also.** The next run reported that a copied link "commits what it did not write". A copy takes the log's newest link even if a layer has its slots, and then leaves those behind. The rule allows a missing slot only there: the link has an original whose store has that slot, and the same process stored a layers link that has passed it.
- **Too wide at first,** as another such model found. The rule did not ask for the original's slot, so two links that both lacked it excused each other.
- **Test.** `StoreTapTest`, `FenceRulesTest`, and the checker's own runs with `--standby`, which all end with a `copy`.
