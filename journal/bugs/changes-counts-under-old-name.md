# `changes` counted writes under a name that was gone

A model that wrote none of the code found this.

**How it showed.** A script filled a collection, renamed it and updated it within a second. `--bad` then found nothing under the new name.

**Cause.** A summary covers one UUID for a second, and was named as of its first write.

**Fix.** The reader cuts it at each rename, by its details. Logs that are already stored are read rightly too.

**Test.** `SearchIT.writesCountUnderTheNameThatTheCollectionHadThen`.
