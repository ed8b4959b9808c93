# A member that took its files late had wrong counts for good

Found by a model that wrote none of the code.

- **How it showed.** `estimatedDocumentCount` gave 2 for 20,001 documents on that member.
- **Cause.** The table of counts is journaled. The swap replaced it and kept its place in the journal, so recovery after a crash replayed the old count over the new.
- **Fix.** Its place is now the journal's end. Other collections' counts are then as of the checkpoint, where after a crash they were up to a minute newer, and inexact either way.
- **Test.** `MemberFolderIT.countsThatWereSavedAfterTheLastCheckpointAreNotReplayedOverTheNewOnes`.
