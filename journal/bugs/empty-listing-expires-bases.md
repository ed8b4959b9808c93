# One empty listing made retention drop every base

Found by a model that wrote none of the code, by making the store's folders unreadable for half a minute. The window then began after the fault.

**Cause.** An empty listing reads as a log with no epoch, and no base is needed by such a log. An empty listing of the layers likewise let the log after a compacted base go.

**Fix.** A group that has bases has had a log. While it shows none, nothing of it expires, the floor stands and its withdrawals stay. The compactor also compares the layers that it reads with those that it wrote.

**Test.** `EmptyListingTest`.
