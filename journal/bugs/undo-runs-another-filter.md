# The agents ran another filter than the plan

A model that wrote none of the code found this.

**How it showed.** With `{price: {$gt: 1}, price: {$lt: 5}}` the plan had one document, and the run changed three.

**Cause.** The request passes through maps, which kept the last clause.

**Fix.** A filter that a map would change travels as bytes (`CarriedFilter`). Others are stored as before, so old rows still open.

**Test.** `UndoRequestTest.aFilterThatNamesAFieldTwiceReachesTheAgentsWhole`.

The first try compared the filter with its lossless decoding, which keeps repeated names and so never differed.
