# `find --since --limit` dropped matches

A model that wrote none of the code found this.

**How it showed.** It printed 2 of 5 matches, one of them in an old version.

**Cause.** The past was searched first, and each version counted against the limit of the search of the present.

**Fix.** The present is searched first. The past is added only if that search ran to its end.

**Test.** `SearchIT.aLimitCountsDocumentsAndShowsTheirLastMatch`.
