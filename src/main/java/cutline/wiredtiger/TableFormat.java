package cutline.wiredtiger;

/**
 * How a table's leaves are laid out.
 *
 * @param sharesPrefixes whether a key leaves out the bytes that it shares with the one before it
 * @param leafBytes a leaf's size before compression. One entry may make a larger leaf by itself
 */
public record TableFormat(Compressor compressor, boolean sharesPrefixes, int leafBytes) {
    /** Short of four units, so that the server can add an entry without splitting the leaf. */
    public static final TableFormat INDEX = new TableFormat(Compressor.NONE, true, 16 * 1024 - 256);

    /** Compressed, these leaves come to about the size of the server's own. Snappy starts afresh after 64 KB. */
    public static TableFormat records(Compressor compressor) {
        int kibibytes = switch (compressor) {
            case NONE -> 32;
            case SNAPPY -> 60;
            case ZSTD -> 96;
        };
        return new TableFormat(compressor, false, kibibytes * 1024);
    }
}
