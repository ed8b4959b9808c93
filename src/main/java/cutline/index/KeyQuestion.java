package cutline.index;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.MetadataNames;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;

/**
 * Asks a server for the keys that depend on its own libraries: words, cells of the globe, and text under a collation.
 * See journal/index-kinds.md.
 */
final class KeyQuestion {
    /** A server lists the keys of this many polygons in under the 100 ms from which it logs a command as slow. */
    private static final int DOCUMENTS_A_COMMAND = 256;

    private final KeyServer server;
    private final BsonDocument projection;
    private final int parts;

    /** @param options those of the index that have a bearing on its keys */
    KeyQuestion(KeyServer server, BsonDocument key, BsonDocument options) {
        this.server = server;
        parts = key.size();
        // The server's expression refuses a descending field.
        BsonDocument ascending = new BsonDocument();
        key.forEach((path, kind) -> ascending.put(path, kind.isString() ? kind : new BsonInt32(1)));
        BsonDocument spec = Fields.of("v", 2, "key", ascending, "name", "asked");
        spec.putAll(options);
        projection = Fields.of("$project", Fields.of("_id", 0, "k", keysOf(spec)));
    }

    static KeyQuestion about(BsonDocument definition, KeyServer server) {
        IndexSpec spec = IndexSpec.of(definition);
        BsonDocument options = spec.kind().optionsIn(definition);
        if (spec.isSparse()) {
            options.put("sparse", BsonBoolean.TRUE);
        }
        if (spec.isCollated()) {
            options.put(IndexSpec.COLLATION, definition.get(IndexSpec.COLLATION));
        }
        return new KeyQuestion(server, definition.getDocument("key"), options);
    }

    /** For each document its keys, and in each key one value for each part of the index. */
    List<List<RawDocument>> ask(List<byte[]> documents) {
        List<List<RawDocument>> keys = new ArrayList<>();
        for (List<byte[]> some : Lists.partition(documents, DOCUMENTS_A_COMMAND)) {
            server.aggregate(command(some, List.of(projection)))
                    .filter(all -> all.size() == some.size())
                    .orElseThrow(KeyQuestion::unanswered)
                    .forEach(answer -> keys.add(keysIn(answer)));
        }
        return keys;
    }

    static NotWritable unanswered() {
        return new NotWritable("keys that the server would not list");
    }

    /** The expression for a document's keys. A compound wildcard index in it aborts MongoDB 7.0 and 8.0. */
    static BsonDocument keysOf(BsonDocument spec) {
        if (spec.getDocument("key").size() > 1
                && spec.getDocument("key").keySet().stream().anyMatch(path -> path.contains(IndexSpec.ANY_PATH))) {
            throw new IllegalArgumentException("a server must not be asked about a compound wildcard index");
        }
        return Fields.of("$_internalIndexKey", Fields.of("doc", "$$ROOT", "spec", spec));
    }

    /** The documents travel in the pipeline, so nothing is stored and no privilege is needed. */
    static BsonDocument command(List<byte[]> documents, List<BsonDocument> stages) {
        if (documents.stream().anyMatch(MetadataNames::areIn)) {
            throw new NotWritable("a field that a pipeline would take for its own metadata");
        }
        BsonArray literals =
                new BsonArray(documents.stream().map(RawBsonDocument::new).toList());
        List<BsonDocument> pipeline = new ArrayList<>(stages);
        pipeline.addFirst(Fields.of("$documents", Fields.of("$literal", literals)));
        return Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of("batchSize", documents.size() + 1));
    }

    private List<RawDocument> keysIn(byte[] answer) {
        List<RawDocument> keys = new ArrayList<>();
        for (Field key : RawDocument.of(answer).first().document()) {
            if (Iterables.size(key.document()) != parts) {
                throw new NotWritable("a key that the server lists with other fields than its index has");
            }
            keys.add(key.document());
        }
        return keys;
    }
}
