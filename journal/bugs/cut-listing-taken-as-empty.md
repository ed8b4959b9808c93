# One cut listing made `prune` delete the only image

Found by a model that wrote none of the code.

- **How it showed.** A reply of 200 with no body counted as a listing with no keys. `prune` then saw an empty ledger and deleted the image, and `export` saw no erasures.
- **Cause.** The SDK parses an empty body as an empty page, and the commands deleted on one look, where the agents take two.
- **Fix.** A page counts only if it says whether it is the last, and an object only if its reply has a length or chunks. Anything else is asked for again. `prune` and `delete` remove only what two looks agree on. The directory server made the same mistake with folders that it could not read, and now answers with an error.
- **Test.** `StoreFaultsIT.aReplyWithNoBodyIsNeverTakenForAnEmptyAnswer`, `RemovalTest`, `UnreadableFolderTest`. A first test used a looping link, which the server refuses anyway, so it passed without the fix.
