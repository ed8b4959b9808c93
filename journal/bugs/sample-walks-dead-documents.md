# The key check folded every dead document of a queue

Found by a model that wrote none of the code.

- **How it showed.** Restoring a queue fetched twice its stored bytes, and one thread of the holder held the restore up.
- **Cause.** The check wanted a collection's first 2,000 live documents, and with ordered ids all that is dead comes first.
- **Fix.** It reads [a few spots](../bounded-samples.md), each bounded in stored bytes.
- **Test.** `SampledKeysTest`.
