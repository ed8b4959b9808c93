# A collection that was excluded and then renamed was lost

Found by a model that wrote none of the code.

**How it showed.** It was in the backup, was excluded later, and was renamed. The restore said that it had left it alone, and it was gone under both names.

**Cause.** The old name was spared as excluded, and the new one dropped as not having existed.

**Fix.** The same as for [any collection that the store lacks now](restore-drops-uncopied-collection.md).

**Test.** `ExclusionIT.whatTheStoreLacksNowIsNeverDestroyed`.
