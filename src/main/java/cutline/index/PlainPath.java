package cutline.index;

import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** A path of a text or geo index, followed only as far as every release reads it alike: through documents, and no arrays. */
final class PlainPath {
    private static final Field NULL = Field.of(BsonNull.VALUE);

    private final byte[][] steps;
    /** From each step on, as one name. The server would take a field of that name first. */
    private final byte[][] rests;

    PlainPath(IndexSpec.Part part) {
        List<String> names = part.steps();
        steps = names.stream().map(Lossless::bytes).toArray(byte[][]::new);
        rests = IntStream.range(0, steps.length)
                .mapToObj(step -> Lossless.bytes(String.join(".", names.subList(step, names.size()))))
                .toArray(byte[][]::new);
    }

    static List<PlainPath> allOf(List<IndexSpec.Part> parts) {
        return parts.stream().map(PlainPath::new).toList();
    }

    /** The value of each path. Null if one is in doubt. */
    static @Nullable RawDocument valuesOf(List<PlainPath> paths, RawDocument document) {
        BsonOutput values = new BsonOutput(Long.BYTES);
        int start = values.startDocument();
        for (PlainPath path : paths) {
            Field value = path.in(document);
            if (value == null || value.type() == BsonType.ARRAY || value.type() == BsonType.UNDEFINED) {
                return null;
            }
            RawValues.put(values, "", value);
        }
        values.endDocument(start);
        return new RawDocument(values.array(), 0);
    }

    /** A missing field is BSON's null, and one in doubt is Java's. */
    @Nullable
    Field in(RawDocument document) {
        RawDocument parent = document;
        for (int step = 0; step < steps.length - 1; step++) {
            Field field = parent.find(steps[step]);
            if (parent.find(rests[step]) != null || (field != null && field.type() == BsonType.ARRAY)) {
                return null;
            }
            if (field == null || field.type() != BsonType.DOCUMENT) {
                return NULL;
            }
            parent = field.document();
        }
        return Objects.requireNonNullElse(parent.find(steps[steps.length - 1]), NULL);
    }
}
