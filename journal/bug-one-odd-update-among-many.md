# One ambiguous update among many made a done backup unrestorable

Found by a model that wrote none of the code, with an `updateMany` of 600 documents, of which one repeated the field.

**Cause.** A slice with over 500 updates that could be ambiguous looked at none of them.

**Fix.** It looks at them 500 at a time. The limit is now one of time, 2 s a slice, since a log that falls behind the oplog loses far more. Past that limit the fold still refuses the collection, and the self-check has it copied again.

**Test.** `OrdinaryWritesIT.oneSuchUpdateAmongHundreds`.

**Still open** beyond 50,000 in one slice, as `TailIT.theLastOfVeryManyUpdatesIsLookedAtToo` shows. One transaction can hold any number, and the 2 s would still apply, so a higher count only moves the limit.
