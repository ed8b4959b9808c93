# A wider undo called a wrong balance right

Found by a model that wrote none of the code.

- **How it showed.** A job added 50 and took it off again. A narrow undo took back the first write, and a wider one then left the balance 50 short.
- **Cause.** A value that was equal at both ends of the span was not followed.
- **Fix.** It is followed, and counts as damaged once an undo or a restore changes it. A named counter is set right, and any other value is listed.
- **Test.** `UndoRulesTest.writesThatCancelOutAreNotRightOnceSomeOfThemAreUndone`. The seeded test of widened spans had drawn only positive amounts.
