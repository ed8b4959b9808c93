package cutline.wiredtiger;

/**
 * Sums up some entries, whatever their order.
 *
 * @param entryHash of each key together with its value
 * @param valueHash of the values alone, so that for records it does not depend on their ids
 */
public record TableSum(long entries, long valueBytes, long entryHash, long valueHash) {
    public static final TableSum EMPTY = new TableSum(0, 0, 0, 0);

    /** Adding it takes these entries off another sum. */
    public TableSum negated() {
        return new TableSum(-entries, -valueBytes, -entryHash, -valueHash);
    }

    public TableSum plus(TableSum other) {
        return new TableSum(
                entries + other.entries,
                valueBytes + other.valueBytes,
                entryHash + other.entryHash,
                valueHash + other.valueHash);
    }
}
