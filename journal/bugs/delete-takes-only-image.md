# `delete` removed the only image of a collection

Found by a model that wrote none of the code, by deleting the backup that had copied an included collection. Nothing was said to be given up, and later backups restored without it.

**Cause.** `delete` asked only whether the other backups still had some base and log. They fell back on an image without the collection.

**Fix.** Falling back needs a verdict that the two agree. Otherwise the image's times are given up: later backups among them refuse the deletion, and a withdrawal keeps the rest from being offered. It is written first, and covers nothing until the ledger has lost the image.

**Test.** `LinesTest.anImageThatCorrectedTheLogIsNeededByLaterBackups` and the two after it.
