# A restore could read more than twice the live data and one layer

Found by CI, in one run of many.

**How it showed.** `CompressedWeekIT` met a second that needed 1,599,276 bytes, against a bound of 1,598,862.

**Cause.** A base came due at the end of the first layer that had already crossed twice the live data. That used up the whole bound. Anything more passed it: the log that
arrives while the base is written, or live data that shrinks by a few deletes within the layer. CI's logs were not kept, so which of the two it met is not known.

**Fix.** `BaseRule` looks one layer ahead. Bases come one layer earlier, which at the designed size is about 1.5% more of them (an hour's 5 GB against an image of 340 GB; calculated, not measured).

**Test.** `BaseRuleTest`. Its first version wrote each base at once after its merge, and passed without the fix.
