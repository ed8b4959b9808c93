package cutline.wiredtiger.swap;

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
        Map<String, PreparedIndex> indexes) {}
