package cutline.filebuild.sort;

/**
 * Sorted entries that no spill file has placed yet, so that any member's sort can take them. The chunks and the marks each
 * have their checksums.
 *
 * @param chunks of which the first {@code length} bytes count
 * @param entryBytes as they lay in their buffer, with whole keys
 * @param sum of the entries as they entered their buffer
 */
public record SortedRun(
        byte[] chunks, int length, long entryBytes, int largestChunk, byte[] marks, int marksChecksum, long sum) {}
