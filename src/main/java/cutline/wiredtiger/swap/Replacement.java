package cutline.wiredtiger.swap;

import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * New contents for a collection that the member has.
 *
 * @param bytes the sum of the documents' sizes
 * @param compressor that of {@code records}
 * @param indexes by name: all that the member's collection has
 */
public record Replacement(
        String namespace,
        long documents,
        long bytes,
        String compressor,
        PreparedTable records,
        Map<String, PreparedIndex> indexes) {
    /** The member's files that will hold these tables. */
    public List<SwappedTable> destinations(FolderState member) {
        List<SwappedTable> tables = new ArrayList<>();
        tables.add(new SwappedTable(
                FolderState.fileOf(member.recordsIdent(namespace)),
                Compressor.named(compressor),
                records.checkpoint()));
        indexes.forEach((name, index) -> tables.add(new SwappedTable(
                FolderState.fileOf(member.indexIdent(namespace, name)),
                Compressor.NONE,
                index.table().checkpoint())));
        return tables;
    }

    void requireIntact(TableDisk buffers) {
        records.requireIntact(Compressor.named(compressor), buffers, _ -> {});
        indexes.values().forEach(index -> index.table().requireIntact(Compressor.NONE, buffers, _ -> {}));
    }
}
