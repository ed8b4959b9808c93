# `changes --field` counted updates that left the field as it was

Found by a model that wrote none of the code, by reading.

- **How it showed.** A `$push` with `$slice` that gave the same array, and a pipeline that only moved a field, each counted, and could set the first and last times.
- **Cause.** It believed the summaries, which have the paths of the oplog's diff. That names such a field too, and has no earlier value.
- **Fix.** The summaries only bound the span, and the documents decide, as they already did after a replacement.
- **Cost.** `--field` now takes time in proportion to the writes in that span, like `--bad`. It took 4 s for an hour of 48 shards, and the new time was not measured.
  `changes DB.COLL` still gives each field's first and last logged update from the summaries alone.
- **Test.** `SearchIT.anUpdateThatLeavesAFieldAsItWasDoesNotCountForIt`.
