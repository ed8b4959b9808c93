# `undo --bad --field` left the damage in a document that matched when it was inserted

Found by a model that wrote none of the code.

- **How it showed.** Users signed up without an `email` and added it, and a bad deploy unset it. Those were neither undone nor listed, and `changes` did not count them.
- **Cause.** The insert was the one write that `--bad` chose, and `--field` takes no insert.
- **Fix.** A match that left the chosen fields alone is passed over. The same rule tells which write an earlier undo chose, or a second run would subtract from a counter again.
- **Tests.** `UndoRulesTest.aMatchThatLeftTheChosenFieldsAloneDoesNotHideTheDamage` and `SearchIT.aMatchThatLeftTheFieldAloneDoesNotHideTheDamageToIt`.
