package cutline.lab.judge;

import com.mongodb.ClientSessionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Reads with one read concern, and hands over each document as the bytes that the server sent. */
record Reader(MongoClient client, BsonDocument readConcern) {
    private static final BsonDocument MATCHES_NOTHING = BsonDocument.parse("{'no such field': {$type: 'minKey'}}");

    static Reader at(MongoClient client, BsonTimestamp time) {
        return new Reader(client, BsonDocument.parse("{level: 'snapshot'}").append("atClusterTime", time));
    }

    Reader latest() {
        return new Reader(client, BsonDocument.parse("{level: 'majority'}"));
    }

    List<BsonDocument> all(String database, String command) {
        List<BsonDocument> documents = new ArrayList<>();
        read(database, BsonDocument.parse(command), document -> documents.add(Verbatim.read(document)));
        return documents;
    }

    void scan(SnapshotCatalog.Entry collection, Consumer<RawBsonDocument> each) {
        String database = collection.database();
        BsonDocument find = new BsonDocument("find", new BsonString(collection.name()))
                .append("hint", new BsonDocument("$natural", new BsonInt32(1)));
        if (collection.viewlessSeries()) {
            find.append("rawData", BsonBoolean.TRUE);
        }
        // Only a cursor's first batch waits for prepared transactions, so first pass every document in one.
        read(database, find.clone().append("filter", MATCHES_NOTHING), _ -> {});
        read(database, find, each);
    }

    private void read(String databaseName, BsonDocument command, Consumer<RawBsonDocument> each) {
        MongoDatabase database = client.getDatabase(databaseName);
        try (ClientSession session = client.startSession(
                ClientSessionOptions.builder().causallyConsistent(false).build())) {
            BsonDocument request = command.append("readConcern", readConcern);
            String batch = "firstBatch";
            while (true) {
                BsonDocument cursor = database.runCommand(session, Verbatim.write(request), RawBsonDocument.class)
                        .getDocument("cursor");
                cursor.getArray(batch).forEach(document -> each.accept((RawBsonDocument) document));
                if (cursor.getInt64("id").getValue() == 0) {
                    return;
                }
                BsonValue subject = command.values().iterator().next();
                BsonValue collection = subject.isString() ? subject : new BsonString("$cmd." + command.getFirstKey());
                request = new BsonDocument("getMore", cursor.get("id")).append("collection", collection);
                batch = "nextBatch";
            }
        }
    }
}
