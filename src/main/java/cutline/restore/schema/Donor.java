package cutline.restore.schema;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's primary, as one that gives ranges away. It gives one at a time. */
public record Donor(Endpoint primary) {
    private static final Logger LOG = LoggerFactory.getLogger(Donor.class);

    /** The ids of its operations that do so, whatever their collection. One begins before it asks whether it may. */
    public List<BsonValue> operations() {
        return Sessions.ofThreads(primary, "MoveChunk").stream()
                .map(running -> Objects.requireNonNull(running.get("opid")))
                .toList();
    }

    /** A migration is recorded before it copies anything, and until the recipient has been told its outcome. */
    public List<BsonDocument> recordsOf(Collection<UUID> collections) {
        return primary.find(
                Server.CONFIG, "migrationCoordinators", Fields.of("collectionUuid", Fields.of("$in", collections)));
    }

    /** It may be too late, or the login may lack the privilege. The caller then waits for the end. */
    public void abort(BsonValue operation) {
        try {
            primary.run(Server.ADMIN, Fields.of("killOp", 1, "op", operation));
        } catch (Rejected refused) {
            LOG.debug("could not abort a migration", refused);
        }
    }
}
