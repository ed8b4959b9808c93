# A backlog of wide updates killed each log holder

Found by a model that wrote none of the code.

- **How it showed.** After a store outage of 150 s, with 300 collections that each had 190 flags set every second, agents with 288 MB died again and again and the log did not catch up.
- **Cause.** A slice was cut by the bytes of its versions. Its summaries, one for each second and collection, took twenty times as much.
- **Fix.** `LogNotes.heldBytes` estimates them, and counts towards the cut.
- **Test.** `SlicerTest.aBacklogIsCutByTheSizeOfItsNotesToo`.
