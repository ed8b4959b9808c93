package cutline.mongo;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server cursor, a batch at a time. Keeping each reply whole costs a third of the CPU of the driver's cursor. */
public final class RawCursor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RawCursor.class);

    private final Server server;
    private final ClientSession session;
    private final MongoDatabase database;
    private final BsonString collection;
    private BsonDocument cursor;

    RawCursor(Server server, ClientSession session, MongoDatabase database, RawBsonDocument firstReply) {
        this.server = server;
        this.session = session;
        this.cursor = firstReply.getDocument("cursor");
        this.database = database;
        this.collection = new BsonString(
                new MongoNamespace(RawDocument.of(cursor).require("ns").string()).getCollectionName());
    }

    /** The latest reply's {@code cursor} field, for {@code atClusterTime} and {@code postBatchResumeToken}. */
    public BsonDocument reply() {
        return cursor;
    }

    /** The documents of the latest reply. */
    public List<byte[]> batch() {
        List<byte[]> documents = new ArrayList<>();
        batchInPlace().forEach(document -> documents.add(document.copy()));
        return documents;
    }

    /** The same, once. The reply is let go, so that a large document is not held twice. */
    public List<byte[]> takeBatch() {
        List<byte[]> documents = batch();
        cursor = new BsonDocument("id", id()).append("nextBatch", new BsonArray());
        return documents;
    }

    /** The documents of the latest reply, sharing its bytes. */
    public List<RawDocument> batchInPlace() {
        List<RawDocument> documents = new ArrayList<>();
        for (Field element : RawDocument.of(cursor).require(batchField()).document()) {
            documents.add(element.document());
        }
        return documents;
    }

    public boolean hasMore() {
        return id().getValue() != 0;
    }

    /** Fetches the next batch. {@code options} go into the {@code getMore}, as {@code batchSize} or {@code maxTimeMS}. */
    public void advance(BsonDocument options) {
        BsonDocument getMore = new BsonDocument("getMore", id()).append("collection", collection);
        getMore.putAll(options);
        cursor = server.run(session, database, getMore).getDocument("cursor");
    }

    /** Visits the current batch and all later ones. */
    public void forEach(Consumer<byte[]> visitor) {
        batch().forEach(visitor);
        while (hasMore()) {
            advance(new BsonDocument());
            batch().forEach(visitor);
        }
    }

    @Override
    public void close() {
        try (session) {
            if (hasMore()) {
                BsonDocument kill =
                        new BsonDocument("killCursors", collection).append("cursors", new BsonArray(List.of(id())));
                server.run(session, database.getName(), kill);
            }
        } catch (MongoException e) {
            LOG.debug("left a cursor for the server to time out", e);
        }
    }

    private String batchField() {
        return cursor.containsKey("firstBatch") ? "firstBatch" : "nextBatch";
    }

    private BsonInt64 id() {
        return cursor.getInt64("id");
    }
}
