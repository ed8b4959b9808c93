# Readers of the log passed over a copy that had corrected it

Found by a model that wrote none of the code, by changing documents on a standalone member and running `backup --full`. A rewind left them as they were, `diff` and `find` missed them, and `undo` wrote the value from before the change.

**Cause.** They start from the state at one time and follow the log, which never had the change. They also read through an operator's withdrawal.

**Fix.** They ask `past/Seams` first, and load, read both ends or refuse. See [lines and seams](../lines-and-seams.md).

**Test.** `SeamsTest`.
