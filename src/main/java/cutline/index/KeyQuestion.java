package cutline.index;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import cutline.base.Lossless;
import cutline.bson.BsonOutput;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.index.IndexSpec.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;

/**
 * Asks a server for the keys that depend on its own libraries: words, cells of the globe, and text under a collation.
 * See journal/index-kinds.md.
 */
public final class KeyQuestion {
    private final BsonDocument asked;
    private final IndexSpec spec;
    private final boolean readsAll;
    private final byte[][] topLevelNames;

    private KeyQuestion(BsonDocument definition, IndexSpec spec) {
        this.spec = spec;
        // The server's expression refuses a descending field.
        BsonDocument key = new BsonDocument();
        definition.getDocument("key").forEach((path, kind) -> key.put(path, kind.isString() ? kind : new BsonInt32(1)));
        asked = Fields.of("v", 2, "key", key, "name", "asked", "sparse", spec.isSparse());
        asked.putAll(spec.kind().optionsIn(definition));
        if (spec.isCollated()) {
            asked.put(IndexSpec.COLLATION, definition.get(IndexSpec.COLLATION));
        }
        List<String> paths = new ArrayList<>(key.keySet());
        if (spec.kind() == Kind.TEXT) {
            paths.addAll(definition.getDocument("weights").keySet());
            paths.add(Fields.text(definition, "language_override"));
        }
        readsAll = paths.contains(IndexSpec.ANY_PATH);
        topLevelNames = paths.stream()
                .map(path -> Splitter.on('.').splitToList(path).getFirst())
                .distinct()
                .map(Lossless::bytes)
                .toArray(byte[][]::new);
    }

    /** Empty for an index about which a server is never asked. */
    public static Optional<KeyQuestion> about(BsonDocument definition) {
        IndexSpec spec = IndexSpec.of(definition);
        return spec.isAsked() ? Optional.of(new KeyQuestion(definition, spec)) : Optional.empty();
    }

    /** The top-level fields that the index reads. Empty if the document's keys can be made without a server. */
    public Optional<byte[]> toSend(RawDocument document) {
        BsonOutput out = new BsonOutput(Long.SIZE);
        int start = out.startDocument();
        for (Field field : document) {
            if (readsAll || reads(field)) {
                out.put(field.bytes(), field.start(), field.end());
            }
        }
        out.endDocument(start);
        return Optional.of(out.toBytes())
                .filter(fields -> spec.kind() != Kind.ORDINARY || holdsText(RawDocument.of(fields)));
    }

    /** For each document its keys, and in each key one value for each part of the index. */
    List<List<RawDocument>> ask(KeyServer server, List<byte[]> documents) {
        BsonDocument project = Fields.of("$project", Fields.of("_id", 0, "k", keysOf(asked)));
        List<byte[]> answers = server.aggregate(command(documents, List.of(project)))
                .filter(all -> all.size() == documents.size())
                .orElseThrow(() -> new NotWritable("keys that the server would not list"));
        return answers.stream().map(this::keysIn).toList();
    }

    /** The expression for a document's keys. Never give it a wildcard index: a compound one aborts MongoDB 7.0 and 8.0. */
    static BsonDocument keysOf(BsonDocument spec) {
        if (spec.getDocument("key").keySet().stream().anyMatch(path -> path.contains(IndexSpec.ANY_PATH))) {
            throw new IllegalArgumentException("a server must not be asked about a wildcard index");
        }
        return Fields.of("$_internalIndexKey", Fields.of("doc", "$$ROOT", "spec", spec));
    }

    /** The documents travel in the pipeline, so nothing is stored and no privilege is needed. */
    static BsonDocument command(List<byte[]> documents, List<BsonDocument> stages) {
        BsonArray literals =
                new BsonArray(documents.stream().map(RawBsonDocument::new).toList());
        List<BsonDocument> pipeline = new ArrayList<>(stages);
        pipeline.addFirst(Fields.of("$documents", Fields.of("$literal", literals)));
        return Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of("batchSize", documents.size() + 1));
    }

    private List<RawDocument> keysIn(byte[] answer) {
        List<RawDocument> keys = new ArrayList<>();
        for (Field key : RawDocument.of(answer).first().document()) {
            if (Iterables.size(key.document()) != spec.parts().size()) {
                throw new NotWritable("a key that the server lists with other fields than its index has");
            }
            keys.add(key.document());
        }
        return keys;
    }

    /** Text and geo indexes may take a field that is named {@code a.b} for that path. */
    private boolean reads(Field field) {
        byte[] bytes = field.bytes();
        int end = field.start() + 1;
        while (bytes[end] != 0 && bytes[end] != '.') {
            end++;
        }
        for (byte[] name : topLevelNames) {
            if (Arrays.equals(bytes, field.start() + 1, end, name, 0, name.length)) {
                return true;
            }
        }
        return false;
    }

    private static boolean holdsText(RawDocument document) {
        return Iterables.any(document, field -> switch (field.type()) {
            case STRING -> true;
            case DOCUMENT, ARRAY -> holdsText(field.document());
            default -> false;
        });
    }
}
