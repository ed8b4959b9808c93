package cutline.mongo;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoDatabase;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.control.Operations;
import cutline.control.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;

/**
 * Hears an operation's result even if that operation removes the listener's login. The server checks a login only when a
 * command begins, so this keeps one waiting on the doorbell, where {@link Operations#announce} puts the result.
 */
public final class AnnouncedResult {
    private static final Duration ONE_WAIT = Duration.ofMinutes(20);
    private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(200);

    private final Server server;
    private final String id;
    private final CompletableFuture<Optional<Result>> heard = new CompletableFuture<>();
    private volatile boolean loginGone;

    private AnnouncedResult(Server server, String id) {
        this.server = server;
        this.id = id;
    }

    /** It stops when the connection is closed. */
    public static AnnouncedResult listen(Server server, String id) {
        AnnouncedResult listener = new AnnouncedResult(server, id);
        Thread.startVirtualThread(listener::keepListening);
        return listener;
    }

    /** For once the login is gone. Empty if the waiting command was lost too, as it is at an election. */
    public Optional<Result> await() {
        loginGone = true;
        return heard.join();
    }

    private void keepListening() {
        try {
            while (!heard.isDone() && !loginGone) {
                try {
                    server.inSession(this::tail).ifPresent(result -> heard.complete(Optional.of(result)));
                } catch (MongoException passing) {
                    Thread.sleep(BEFORE_ASKING_AGAIN);
                }
            }
        } catch (InterruptedException | IllegalStateException closed) {
            Thread.currentThread().interrupt();
        } finally {
            heard.complete(Optional.empty());
        }
    }

    private Optional<Result> tail(ClientSession session) {
        MongoDatabase admin = server.client().getDatabase(Server.ADMIN).withTimeout(0, TimeUnit.MILLISECONDS);
        BsonRegularExpression announcement =
                new BsonRegularExpression("^" + Pattern.quote(Operations.announcement(id)));
        BsonDocument command = Fields.of(
                "find",
                MongoCappedTables.COMMANDS,
                "filter",
                Fields.of("reason", announcement),
                "tailable",
                true,
                "awaitData",
                true);
        while (true) {
            BsonDocument cursor = admin.runCommand(session, Lossless.forDriver(command), BsonDocument.class)
                    .getDocument("cursor");
            BsonArray batch = cursor.getArray("firstBatch", cursor.getArray("nextBatch", new BsonArray()));
            if (!batch.isEmpty()) {
                return Optional.of(
                        Operations.announced(id, Fields.text(batch.getFirst().asDocument(), "reason")));
            }
            if (cursor.getInt64("id").getValue() == 0) {
                throw new MongoException("the doorbell is empty");
            }
            command = Fields.of(
                    "getMore", cursor.getInt64("id"),
                    "collection", MongoCappedTables.COMMANDS,
                    "maxTimeMS", ONE_WAIT.toMillis());
        }
    }
}
