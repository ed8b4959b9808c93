# A client's insert passed for that of a restore of another collection

Found by reading, by a model that wrote none of the code.

- **How it showed.** A document changed its shard key twice and was deleted. While another database was being rewound, a client inserted its `_id` under the middle key. `undo --field price` gave that new document the old one's price.
- **Cause.** Only Cutline gives a deleted document an earlier shard key back, and any write inside a dirty span counted as Cutline's. `diff` made the same guess. The ledger did not say what a span's restore had covered.
- **Fix.** A span in the ledger names its restore's scope, and every reader asks `DirtySpan.mayHaveWritten`. Over 200 names are cut to their databases.
- **Not chosen.** The undo points have the scope, but only in the cluster, and `diff --from` has none. A mark on a rewind's transactions could not be told from an older agent's silence.
- **Limit.** A span with no scope counts for every collection, as before: an earlier release's, or one of over 200 databases.
- **Test.** `UndoAmidMovesIT.aClientsInsertIsNotTakenForThatOfARestoreOfAnotherCollection`, `SurveyBasisTest`.
