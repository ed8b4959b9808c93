package cutline.bson;

import cutline.base.Lossless;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** A BSON document or array that starts at {@code offset}. Walking it copies and decodes nothing. */
public record RawDocument(byte[] bytes, int offset) implements Iterable<Field> {
    private static final VarHandle INT32 = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT64 = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    public static RawDocument of(byte[] bytes) {
        return new RawDocument(bytes, 0);
    }

    /** Shares the bytes of a {@link RawBsonDocument}, and encodes any other. */
    public static RawDocument of(BsonDocument document) {
        if (!(document instanceof RawBsonDocument raw)) {
            return of(Lossless.encode(document));
        }
        ByteBuffer buffer = raw.getByteBuffer().asNIO();
        return new RawDocument(buffer.array(), buffer.arrayOffset() + buffer.position());
    }

    public int length() {
        return int32(bytes, offset);
    }

    public byte[] copy() {
        return Arrays.copyOfRange(bytes, offset, offset + length());
    }

    /** A copy that encodes to the same bytes again, for paths that are not hot. See {@link Lossless}. */
    public BsonDocument decode() {
        return Lossless.decode(bytes, offset, length());
    }

    /** The same with only the top-level fields that dotted {@code paths} start with. A wide document is huge once decoded. */
    public BsonDocument decodeFor(Collection<String> paths) {
        BsonOutput out = new BsonOutput(64);
        int start = out.startDocument();
        for (Field field : this) {
            String name = field.name();
            if (paths.stream().anyMatch(path -> path.equals(name) || path.startsWith(name + "."))) {
                out.put(bytes, field.start(), field.end());
            }
        }
        out.endDocument(start);
        return of(out.toBytes()).decode();
    }

    /** The first field of that name. */
    public @Nullable Field find(String name) {
        return find(Lossless.bytes(name));
    }

    public @Nullable Field find(byte[] name) {
        for (Field field : this) {
            if (field.isNamed(name)) {
                return field;
            }
        }
        return null;
    }

    public Field require(String name) {
        Field field = find(name);
        if (field == null) {
            throw new IllegalArgumentException("no field named " + name);
        }
        return field;
    }

    public Field first() {
        if (!iterator().hasNext()) {
            throw new IllegalArgumentException("an empty document");
        }
        return iterator().next();
    }

    @Override
    public Iterator<Field> iterator() {
        return new Iterator<>() {
            private int position = offset + Integer.BYTES;

            @Override
            public boolean hasNext() {
                return bytes[position] != 0;
            }

            @Override
            public Field next() {
                Field field = Field.at(bytes, position);
                position = field.end();
                return field;
            }
        };
    }

    public static int int32(byte[] bytes, int position) {
        return (int) INT32.get(bytes, position);
    }

    public static long int64(byte[] bytes, int position) {
        return (long) INT64.get(bytes, position);
    }
}
