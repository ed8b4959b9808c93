# Damage that came back was counted as unchanged

A model that wrote none of the code found this.

**How it showed.** After an undo the bad job ran again, or the operator rewound. The next undo left every document damaged and listed none.

**Cause.** Once an undo had put a value back, no later write made it count as damaged again.

**Fix.** A value that holds the damaged bytes again is a conflict. So is one that a restore wrote, or a write that makes the document match `--bad` again. A counter needs one of the last two, as increments pass through the damaged value by chance.

**Test.** `UndoRulesTest.damageThatReturnsAfterAnUndoIsListed` and `afterAnUndoOnlyAWriteThatFitsTheDamageIsListed`.
