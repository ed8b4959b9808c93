# One lost object stopped retention for good

Found by a model that wrote none of the code, with `--keep-daily` and one run of an image removed. Nothing expired again.

**Cause.** Compaction kept planning a base from the damaged image. Kept bases came after that in the same step, the floor waited for them, and only the floor could expire the image.

**Fix.** No base is planned from what is withdrawn as damaged, and a duty that fails sits out while the others go on.

**Test.** `DutiesTest` and `LinesTest.aDamagedImageIsLeftAloneOnceThatIsKnown`.
