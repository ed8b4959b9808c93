package cutline.wiredtiger;

/** Receives a table's entries. The arrays are reused once it returns. */
@FunctionalInterface
public interface EntryVisitor {
    void add(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength);
}
