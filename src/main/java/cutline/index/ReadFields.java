package cutline.index;

import com.google.common.base.Splitter;
import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.bson.BsonDocument;

/** Cuts documents down to the top-level fields in which some paths begin, so that a server is sent no more than it needs. */
public final class ReadFields {
    private final boolean readsAll;
    private final byte[][] names;

    ReadFields(Collection<String> paths) {
        readsAll = paths.contains(IndexSpec.ANY_PATH);
        names = paths.stream()
                .map(path -> Splitter.on('.').splitToList(path).getFirst())
                .distinct()
                .map(Lossless::bytes)
                .toArray(byte[][]::new);
    }

    /** Those from which an index's keys are made. */
    public static ReadFields ofKeys(BsonDocument definition) {
        List<String> paths = new ArrayList<>(definition.getDocument("key").keySet());
        if (definition.isDocument("weights")) {
            paths.addAll(definition.getDocument("weights").keySet());
            paths.add(Fields.text(definition, "language_override"));
        }
        return new ReadFields(paths);
    }

    static List<String> pathsIn(BsonDocument filter) {
        List<String> paths = new ArrayList<>();
        filter.forEach((name, operand) -> {
            if (!name.startsWith("$")) {
                paths.add(name);
            } else if (operand.isArray()) {
                operand.asArray().forEach(branch -> paths.addAll(pathsIn(branch.asDocument())));
            }
        });
        return paths;
    }

    public byte[] of(RawDocument document) {
        BsonOutput out = new BsonOutput(Long.SIZE);
        int start = out.startDocument();
        for (Field field : document) {
            if (readsAll || reads(field)) {
                out.put(field.bytes(), field.start(), field.end());
            }
        }
        out.endDocument(start);
        return out.toBytes();
    }

    /** Text and geo indexes may take a field that is named {@code a.b} for that path. */
    private boolean reads(Field field) {
        byte[] bytes = field.bytes();
        int end = field.start() + 1;
        while (bytes[end] != 0 && bytes[end] != '.') {
            end++;
        }
        for (byte[] name : names) {
            if (Arrays.equals(bytes, field.start() + 1, end, name, 0, name.length)) {
                return true;
            }
        }
        return false;
    }
}
