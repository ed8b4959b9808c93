package cutline.filebuild.sort;

/**
 * Sorted entries in a spill file, as chunks that each start with their length and checksum. Its marks, which say where
 * each chunk starts and with what key, stay in the file too, so that memory does not grow with the data.
 *
 * @param entryBytes as they lay in their buffer, with whole keys
 * @param sum of the entries as they entered the sort
 */
public record SpilledRun(
        long start,
        long end,
        long entryBytes,
        int largestChunk,
        long marksAt,
        int marksBytes,
        int marksChecksum,
        long sum) {}
