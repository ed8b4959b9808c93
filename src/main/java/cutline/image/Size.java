package cutline.image;

import com.mongodb.MongoCommandException;
import cutline.mongo.ErrorCodes;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;

/** The server's estimate of a collection. It shapes the work, and nothing that is copied depends on it. */
record Size(long bytes, long documents) {

    private static final BsonArray STATS = BsonArray.parse("""
            [{$collStats: {storageStats: {}}},
             {$project: {bytes: "$storageStats.size", documents: "$storageStats.count"}}]""");

    /** A collection that has lost its name since the catalog was read counts as empty. */
    static Size of(Server server, Source source) {
        BsonDocument command = new BsonDocument("aggregate", new BsonString(source.name()))
                .append("pipeline", STATS)
                .append("cursor", new BsonDocument());
        try (RawCursor cursor = server.open(source.db(), command)) {
            BsonDocument stats = new RawBsonDocument(cursor.batch().getFirst());
            return new Size(count(stats, "bytes"), count(stats, "documents"));
        } catch (MongoCommandException e) {
            if (e.getCode() == ErrorCodes.NAMESPACE_NOT_FOUND || e.getCode() == ErrorCodes.NOW_A_VIEW) {
                return new Size(0, 0);
            }
            throw e;
        }
    }

    long documentBytes() {
        return Math.max(1, bytes / Math.max(1, documents));
    }

    private static long count(BsonDocument stats, String field) {
        return stats.isNumber(field) ? Math.max(0, stats.getNumber(field).longValue()) : 0;
    }
}
