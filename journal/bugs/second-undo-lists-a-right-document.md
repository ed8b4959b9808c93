# A second undo lists a document that is right

Found by a model that wrote none of the code. It is open.

- **How it showed.** One tenant's document was deleted. Another's was inserted under that `_id`, and then given the first one's shard key. The undo was exact, and the same command again listed the id as written since. No data was wrong.
- **Likely cause.** `DocumentNumbers.becomes` takes any change that keeps the shard key for an update, and so takes the undo's exchange for an update of the newer document.
- **Not tried.** That rule says which document is which for every undo and search. A false line in a list does less harm than a hasty change to it could.
- **Test.** `UndoAmidMovesIT.aSecondRunListsNothingAfterTwoDocumentsHadOneKey`, as an expected failure.
