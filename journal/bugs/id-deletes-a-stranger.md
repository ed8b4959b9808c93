# `--id` deleted another tenant's document

Found by a model that wrote none of the code.

**How it showed.** A document was moved to another shard key and deleted. That tenant later made its own with the same id, and `--id` replaced it.

**Cause.** Following the log gave the last key even when the line of updates had broken. Another collection taking the name also passed for an update.

**Fix.** `KeyTrail` gives no key after a delete, a gap, or a change of the collection's UUID.

**Test.** `OnlyWhatIsNamedIT.aDocumentThatOnlyCameToTheSamePlaceIsNotTakenForIt`.
