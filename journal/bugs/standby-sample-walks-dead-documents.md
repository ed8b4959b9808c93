# A standby's sample walked every dead document

Found by a model that wrote none of the code, by reading.

- **How it showed.** It was not seen on a server. To find what a copy lacks, the mirror folded the store from a random document until it had 16 live ones. In a queue, or past the last live document, that reads all that is dead, once a minute.
- **Cause.** The range was bounded in live documents, and not in stored bytes. [A restore's samples](../bounded-samples.md) had had the same fault.
- **Fix.** `MirrorSamples.stretches` reads two ranges of 256 KB of versions. The second starts at an end of a random run, so that live documents behind a dead stretch are still found, though no longer by every sample.
- **Test.** `MirrorSamplesTest`.
