package cutline.index;

import cutline.base.Lossless;

/** The key of a document in a clustered collection's table: its encoded {@code _id}. One thread may reuse it. */
public final class RecordKey {
    private static final byte[] ID = Lossless.bytes("_id");

    private final KeyEncoder key = new KeyEncoder();

    /** @throws NotWritable if the collection must be loaded */
    public RecordKey of(byte[] bytes, int document) {
        int id = FieldFinder.find(bytes, document, ID);
        if (id == FieldFinder.MISSING) {
            throw new NotWritable("a document has no _id");
        }
        key.clear();
        key.write(bytes, id);
        return this;
    }

    public byte[] bytes() {
        return key.output().array();
    }

    public int length() {
        return key.output().size();
    }
}
