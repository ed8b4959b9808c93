package cutline.run;

/** A block that will be read, with bounds for its keys and the request that brings it. */
record PlannedBlock(Block block, Key lowest, Key highest, ReadAhead.Request request) {
    /** Waits for the request, and decompresses the block into {@code buffer}. */
    BlockReader read(byte[] buffer) {
        return request.unpack(block, buffer);
    }
}
