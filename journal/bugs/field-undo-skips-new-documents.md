# `--field` skipped documents inserted in the span

A model that wrote none of the code found this.

**How it showed.** An order that came in and was then damaged was neither undone nor listed.

**Cause.** The span's two ends were compared, and the document was absent at one.

**Fix.** Its chosen fields start from the state after its insert.

**Test.** `UndoRulesTest.everyKindOfUndoAgreesWithTheModel`. The model had the same mistake.
