package cutline.wiredtiger.swap;

import cutline.wiredtiger.Compressor;

/**
 * A table that a swap has given to the server.
 *
 * @param file relative to the data folder
 * @param checkpoint as it was built; the server may have written later ones
 */
public record SwappedTable(String file, Compressor compressor, String checkpoint) {}
