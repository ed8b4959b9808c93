package cutline.image;

import com.mongodb.MongoCommandException;
import cutline.bson.Fields;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import org.bson.BsonDocument;

/** The server's estimate of a collection. It shapes the work, and nothing that is copied depends on it. */
record Size(long bytes, long documents) {

    /** A collection that has lost its name since the catalog was read counts as empty. */
    static Size of(Server server, CollectionToCopy source) {
        // As an estimate this reads two counters. $collStats would gather the storage engine's statistics too.
        BsonDocument command = Fields.of("dataSize", source.db() + "." + source.name(), "estimate", true);
        try {
            BsonDocument stats = server.run(source.db(), command);
            return new Size(count(stats, "size"), count(stats, "numObjects"));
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
