# A wrong collection was still restored under its old name

Found by a model that wrote none of the code.

- **How it showed.** A collection went wrong and was renamed, and a base was compacted. The finding named only the new name, so `--only` with the old one gave the wrong document.
- **Cause.** Names were read back to the newest base, while the finding reached to the last copy. They were also added only in the next round.
- **Fix.** `Renames` reads each base and kept backup in the span. A comparison of documents stores all names in one version. Other findings get theirs just after, or before the result of the backup that found them.
- **A rename after the finding** is recorded only at the next round, and until then the new name was on offer. A reader of part of the cluster now looks for such renames in the log itself (`archive/LaterNames`). That costs requests only while a finding about one collection is on record.
- **Test.** `RenamesTest`.
