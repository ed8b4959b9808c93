package cutline.inspect;

import com.mongodb.MongoNamespace;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/**
 * What decides where a router sends a read of one name. A router goes by today's, also for a snapshot of the past. Both
 * parts carry a timestamp that no later incarnation repeats, and migrations change neither.
 */
record Incarnation(List<BsonDocument> database, List<BsonDocument> collection) {
    static boolean hasChangedSince(ClusterTime time, Server router, MongoNamespace name) {
        return !read(router, name, Server.snapshotAt(time)).equals(read(router, name, Fields.of("level", "local")));
    }

    private static Incarnation read(Server router, MongoNamespace name, BsonDocument concern) {
        return new Incarnation(
                find(router, "databases", name.getDatabaseName(), "version", concern),
                find(router, "collections", name.getFullName(), "timestamp", concern));
    }

    private static List<BsonDocument> find(Server router, String table, String id, String field, BsonDocument concern) {
        BsonDocument find = Fields.of(
                "find",
                table,
                "filter",
                Fields.of("_id", id),
                "projection",
                Fields.of(field, 1),
                "readConcern",
                concern);
        List<BsonDocument> found = new ArrayList<>();
        try (RawCursor cursor = router.open(Server.CONFIG, find)) {
            cursor.forEach(document -> found.add(RawDocument.of(document).decode()));
        }
        return found;
    }
}
