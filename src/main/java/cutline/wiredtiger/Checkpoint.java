package cutline.wiredtiger;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table's state as its metadata names it. A table with no entries may have none.
 *
 * @param allocated the block that lists the extents in use
 * @param free the block that lists the others, if there are any
 * @param treeBytes the size of the extents in use
 */
record Checkpoint(
        BlockAddress root,
        @Nullable BlockAddress allocated,
        @Nullable BlockAddress free,
        long fileBytes,
        long treeBytes) {
    private static final int VERSION = 1;

    /** No page has a time or a transaction, so the server's recovery has nothing to undo in the table. */
    private static final String VISIBLE_TO_ALL = "newest_start_durable_ts=0,oldest_start_ts=0,newest_txn=0,"
            + "newest_stop_durable_ts=0,newest_stop_ts=-1,newest_stop_txn=-11,prepare=0";

    /** The newest of those that a {@code checkpoint} setting lists. */
    static Optional<Checkpoint> parse(String setting) {
        TableConfig listed = TableConfig.parse("checkpoint=" + setting).nested("checkpoint");
        return listed.names().stream()
                .map(listed::nested)
                .max(Comparator.comparingLong(each -> Long.parseLong(each.value("order"))))
                .map(newest -> newest.value("addr"))
                .filter(address -> !address.isEmpty())
                .flatMap(address -> decode(HexFormat.of().parseHex(address)));
    }

    static String settingOfEmptyTable() {
        return setting("", 0, Subtree.LEAF_GENERATION);
    }

    String setting(int rootGeneration) {
        byte[] bytes = new byte[1 + 4 * BlockAddress.MAX_BYTES + 2 * PackedInts.MAX_BYTES];
        bytes[0] = VERSION;
        int at = root.put(bytes, 1);
        at = allocated == null ? BlockAddress.putNone(bytes, at) : allocated.put(bytes, at);
        at = free == null ? BlockAddress.putNone(bytes, at) : free.put(bytes, at);
        // Nothing waits to be freed.
        at = BlockAddress.putNone(bytes, at);
        at = PackedInts.put(bytes, PackedInts.put(bytes, at, fileBytes), treeBytes);
        return setting(HexFormat.of().formatHex(bytes, 0, at), treeBytes, rootGeneration);
    }

    /** Its time only has to be in the past, and a fixed one makes the files repeatable. */
    private static String setting(String address, long treeBytes, int generation) {
        return "(WiredTigerCheckpoint.1=(addr=\"" + address + "\",order=1,time=1,size=" + treeBytes + ","
                + VISIBLE_TO_ALL + ",write_gen=" + generation + ",run_write_gen=1))";
    }

    private static Optional<Checkpoint> decode(byte[] bytes) {
        PackedInts in = new PackedInts(bytes, 0);
        int version = in.nextByte();
        if (version != VERSION) {
            throw new Malformed("its checkpoint has the unknown version " + version);
        }
        BlockAddress root = BlockAddress.read(in);
        BlockAddress allocated = BlockAddress.read(in);
        BlockAddress free = BlockAddress.read(in);
        BlockAddress.read(in);
        return root == null
                ? Optional.empty()
                : Optional.of(new Checkpoint(root, allocated, free, in.next(), in.next()));
    }
}
