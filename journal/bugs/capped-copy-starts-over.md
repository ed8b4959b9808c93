# A takeover started the copy of a capped collection over

Found by a model that wrote none of the code, by killing the holder's node when most of one was stored.

**Cause.** A capped collection is read in storage order, and one member's record ids mean nothing on another, so no position was saved.

**Fix.** The successor compares its records with the committed images, and goes on at the first that has none or whose number is out of order. The stored form is the same. MongoDB 7.0 was left out at first, as it reads no capped collection at a snapshot. None is needed: an update changes neither id, so only the second read of updated documents, which lost the record id, had to go.

**Test.** `ResumeIT.aCappedCollectionContinuesOnAnotherMember`, and `CollectionKindsIT.aTakeoverContinuesACappedCollectionThatIsBeingUpdated` on each series.

Saving the last `_id` would be cheaper, but that document can be deleted and inserted again further on, and all between would be skipped.
