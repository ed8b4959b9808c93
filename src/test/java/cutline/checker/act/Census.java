package cutline.checker.act;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoNamespace;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import cutline.checker.record.Key;
import cutline.checker.record.Seen;
import cutline.checker.record.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;

/** Gathers documents into a state. */
final class Census {
    private static final String DUMP_SUFFIX = ".bson";
    private static final int WHOLE_COLLECTION = 1_000_000;

    private final Map<Key, Seen> documents = new HashMap<>();
    private final List<Key> twice = new ArrayList<>();

    void add(String namespace, BsonDocument document) {
        Key key = new Key(namespace, document.getInt32(Seen.NUMBER).getValue());
        if (documents.put(key, Seen.of(document)) != null) {
            twice.add(key);
        }
    }

    void addSnapshot(MongoClient client, MongoNamespace name, BsonTimestamp time) {
        MongoDatabase owner = client.getDatabase(name.getDatabaseName());
        Document request = new Document("find", name.getCollectionName())
                .append("batchSize", WHOLE_COLLECTION)
                .append("readConcern", new Document("level", "snapshot").append("atClusterTime", time));
        try (ClientSession session = client.startSession(
                ClientSessionOptions.builder().causallyConsistent(false).build())) {
            for (String batch = "firstBatch"; ; batch = "nextBatch") {
                BsonDocument cursor = owner.runCommand(session, request, RawBsonDocument.class)
                        .getDocument("cursor");
                cursor.getArray(batch).forEach(document -> add(name.getFullName(), document.asDocument()));
                if (cursor.getInt64("id").getValue() == 0) {
                    return;
                }
                request = new Document("getMore", cursor.get("id")).append("collection", name.getCollectionName());
            }
        }
    }

    /** Reads a folder in mongodump's layout. */
    void addDump(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(DUMP_SUFFIX)).toList()) {
                String namespace = folder.relativize(file)
                        .toString()
                        .replace(DUMP_SUFFIX, "")
                        .replace('/', '.');
                ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
                while (bytes.hasRemaining()) {
                    byte[] document = new byte[bytes.getInt(bytes.position())];
                    bytes.get(document);
                    add(namespace, new RawBsonDocument(document));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    State state() {
        return new State(documents, twice);
    }
}
