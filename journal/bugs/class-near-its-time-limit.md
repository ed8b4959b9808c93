# A test class came within seconds of its time limit

- **How it showed.** The costs of a passing run had `UndoAmidMovesIT` at 1,167 s, where a class may take 1,200.
- **Cause.** Fixes had added to it, and its recorded cost had not been renewed.
- **Fix.** Its seeded histories are now `RandomUndoIT`. `ShardsComeAndGoIT` was growing the same way, and gave its undos to `ShardJoinsAnUndoIT`. No test changed.
