# `--id` failed with a raw duplicate key error

Found by a model that wrote none of the code.

**How it showed.** The document's new range had migrated, and its old shard still held the orphan.

**Cause.** A router deletes no orphan, and the insert collides with it.

**Fix.** It is a refusal that names the cause and says when to try again. Deleting the orphan is left to the shard.

**Test.** `OnlyWhatIsNamedIT.anOrphanInTheWayIsNamed`.
