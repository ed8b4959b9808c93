package cutline.wiredtiger.swap;

import cutline.wiredtiger.Compressor;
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
    void requireIntact() {
        records.requireIntact(Compressor.named(compressor), () -> {});
        indexes.values().forEach(index -> index.table().requireIntact(Compressor.NONE, () -> {}));
    }
}
