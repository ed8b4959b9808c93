# `--where` missed a document whose id another tenant used

Found by a model that wrote none of the code.

- **How it showed.** A bad insert stayed, unlisted, if another tenant inserted the same id later in the span. Nor could `--deletes` choose the earlier of two documents.
- **Cause.** All writes under an id were read as one history, so its end was the other tenant's.
- **Fix.** `IdTracker` judges each document alone. See [Which document is this](../which-document.md).
- **Test.** `RandomUndoIT.tenantsThatShareIdsEndAsTheModelSays`.
