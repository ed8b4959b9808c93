# Deleting a spare full backup pauses a standby

Found by a model that wrote none of the code.

This is open.

- **Cause.** The mirror knows only the line of the deleted image. The store reads those times from the line before again, and the verdict that both agree went with the image.
- **What a fix needs.** The store must keep that verdict, which changes a stored record. Remembering it in the mirror would miss a standby that was loaded from that image. Neither was tried.
- **Test.** The expected failure `StandbyFaultsIT.itOutlastsTheDeletionOfASpareFullBackup`.
