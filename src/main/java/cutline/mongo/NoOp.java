package cutline.mongo;

import com.mongodb.MongoCommandException;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;

/** Makes a group's oplog move. */
public final class NoOp {
    private static final String LEFT_OUT = "cutlineLeftOut";
    private static final Duration LIMIT = Duration.ofSeconds(3);
    private static final Duration COMMIT_LIMIT = Duration.ofSeconds(5);

    /** The server gives this command a millisecond to get its lock, so a busy one often turns it away. */
    private static final RetryPolicy<Object> WHILE_LOCKED = RetryPolicy.builder()
            .handleIf(thrown -> thrown instanceof MongoCommandException e && e.getCode() == ErrorCodes.LOCK_FAILED)
            .withBackoff(Duration.ofMillis(2), Duration.ofMillis(100))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(2))
            .build();

    private NoOp() {}

    /**
     * Writes a no-op without waiting for a majority. The time returned is after every cluster time that this process has
     * seen, and after every write of the member that answered. That may be a primary which has not heard of its successor.
     */
    public static ClusterTime write(Server primary) {
        return write(primary, command());
    }

    /** Tells the group's log that a copy is leaving out a working collection. */
    public static void writeLeftOut(Server primary, UUID collection) {
        BsonDocument command = command();
        command.getDocument("data").put(LEFT_OUT, new BsonBinary(collection));
        write(primary, command);
    }

    /** The collection that {@link #writeLeftOut} named, if it wrote this oplog entry. */
    public static Optional<UUID> leftOutBy(RawDocument entry) {
        return entry.require("op").string().equals("n")
                ? Optional.ofNullable(entry.require("o").document().find(LEFT_OUT))
                        .filter(field -> field.type() == BsonType.BINARY)
                        .map(Field::uuid)
                : Optional.empty();
    }

    private static ClusterTime write(Server primary, BsonDocument command) {
        BsonDocument note = command.append("writeConcern", new BsonDocument("w", new BsonInt32(1)));
        BsonDocument reply = Failsafe.with(WHILE_LOCKED).get(() -> primary.run(Server.ADMIN, note, LIMIT));
        return ClusterTime.of(reply.getTimestamp("operationTime"));
    }

    /** A time after every write that the group had acknowledged. Throws unless a majority confirms that within seconds. */
    public static ClusterTime commit(Server primary) {
        BsonDocument note = command().append("writeConcern", Fields.of("w", "majority"));
        BsonDocument reply = Failsafe.with(WHILE_LOCKED).get(() -> primary.run(Server.ADMIN, note, COMMIT_LIMIT));
        ServerErrors.requireWritten(reply, Server.ADMIN, note, Set.of());
        return ClusterTime.of(reply.getTimestamp("operationTime"));
    }

    /** The same, however far the majority lags. {@code pause} runs between two looks at it, and may throw. */
    public static ClusterTime commit(Server primary, Runnable pause) {
        while (true) {
            BsonValue election = hello(primary).get("electionId");
            ClusterTime time = write(primary);
            for (BsonDocument now = hello(primary);
                    election != null && election.equals(now.get("electionId"));
                    now = hello(primary)) {
                if (!MajorityPoint.in(now).time().isBefore(time)) {
                    return time;
                }
                pause.run();
            }
        }
    }

    private static BsonDocument hello(Server primary) {
        return primary.run(Server.ADMIN, Server.command("hello"));
    }

    /** It names no write concern. */
    public static BsonDocument command() {
        return Server.command("appendOplogNote").append("data", new BsonDocument("msg", new BsonString("cutline")));
    }
}
