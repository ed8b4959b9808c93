# Undos of undos took the damage off a counter twice, or left it as unchanged

Found by a model that wrote none of the code.

- **How it showed.** Undo, reverse, undo again, and reverse the reversal: -43 for 7. And after an undo of the span in which the first undo wrote, the first line said "unchanged" over the damage.
- **Cause.** Two undos were related only if they took back the same logged write. Any other undo's write passed for a client's increment.
- **Fix.** An undo that took back a related undo's write, or that came after damage which was itself the taking back of an undo, is `INDIRECT_UNDO`. A counter that it changed is listed.
- **Test.** `UndoRulesTest.undosOfUndosNeverTakeTheDamageOffTwiceOrLeaveItUnlisted`.

Listing after every unrelated undo would be simpler, but two jobs' undos on one counter could then not be reversed one by one.
