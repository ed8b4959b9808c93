# After a member's crash, a restore left out documents of a capped collection

Found by a model that wrote none of the code. It came with the fix of [a collection over its cap](capped-over-its-cap.md), and was never released.

**How it showed.** A member was killed while a capped collection filled, and was primary later. Clients read 1,400 documents under `max: 1000`. The restore said done with 1,000.

**Cause.** The server evicts by its cached count, which a crash leaves short, so the collection stays over its cap. `PendingEvictions` worked the evictions out from the cap, and never looked for them.

**Fix.** It leaves out only documents that the log deletes after the time and before the collection's next write. If those deletes go beyond what the cap explains, they are a client's, and all stay.

**Test.** `PendingEvictionsTest`.

A kept backup has no log after its time, so it can come back one insert over its cap. I weighed evicting there if one insert explains the excess. That would still be a guess, which loses a document when the count is short by one.
