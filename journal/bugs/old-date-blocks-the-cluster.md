# A very old date made a partial rewind block all writes

The manual admitted this, and a model that wrote none of the code showed it. A TTL index can be held at 68 years at most. A restored
document of the year 1 expired before the proof, which took that for a client's write.

**Fix.** A partial rewind whose survey finds such a document to put back has the collection loaded instead. In staging a TTL index is plain.

**Test.** `PartialRestoreIT.aRewindOutlastsTheExpiryOfWhatItPutsBack`. A live document that expires meanwhile ends in the same load:
`RewindAmidOthersIT.aLiveDocumentThatExpiresMeanwhileComesBackByALoad`.
