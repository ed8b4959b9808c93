package cutline.bson;

import cutline.bson.DiffFormat.BinaryChange;

/** A binary value with room to grow, as the columns of a time series bucket do. */
final class OpenBinary implements OpenValue {
    private final byte subtype;
    private final BsonOutput content;

    OpenBinary(Field field) {
        subtype = field.bytes()[field.valueStart() + Integer.BYTES];
        content = new BsonOutput(field.end() - field.valueStart());
        content.put(field.bytes(), field.valueStart() + Field.BINARY_HEADER, field.end());
    }

    int length() {
        return content.size();
    }

    void apply(BinaryChange change) {
        Field tail = change.tail();
        content.truncate(change.kept());
        content.put(tail.bytes(), tail.valueStart() + Field.BINARY_HEADER, tail.end());
    }

    @Override
    public void writeTo(BsonOutput out) {
        out.putLittleEndian(content.size(), Integer.BYTES);
        out.put(subtype);
        out.put(content.array(), 0, content.size());
    }
}
