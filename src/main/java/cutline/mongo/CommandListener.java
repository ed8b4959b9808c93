package cutline.mongo;

import com.mongodb.MongoException;
import cutline.base.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tails the capped command table. It reads at {@code local}, because a majority waiter is woken by every commit, and
 * 150 of them cost the config primary three cores. Whoever is woken then reads the real rows at majority.
 */
public record CommandListener(Server config, Clock clock) {
    private static final Logger LOG = LoggerFactory.getLogger(CommandListener.class);
    private static final Duration REOPEN_AFTER = Duration.ofSeconds(1);
    private static final BsonString NO_REASON = new BsonString("");
    private static final BsonDocument WAIT = BsonDocument.parse("{maxTimeMS: 20000}");

    /** Runs until the thread is interrupted. {@code onRing} is also called whenever a ring may have been missed. */
    public void listen(Runnable onRing) {
        listen(onRing, _ -> onRing.run());
    }

    /** The same, but it tells the two apart. {@code onRings} gets the reason of each. */
    public void listen(Runnable onMissed, Consumer<List<String>> onRings) {
        while (true) {
            try {
                tail(onMissed, onRings);
            } catch (MongoException e) {
                LOG.debug("the doorbell's cursor ended", e);
            }
            clock.sleep(REOPEN_AFTER);
        }
    }

    private void tail(Runnable onMissed, Consumer<List<String>> onRings) {
        BsonDocument find = new BsonDocument("find", new BsonString(MongoCappedTables.COMMANDS));
        find.putAll(BsonDocument.parse("{tailable: true, awaitData: true, readConcern: {level: 'local'}}"));
        try (RawCursor cursor = config.open(Server.ADMIN, find)) {
            if (cursor.batch().isEmpty()) {
                // There is no tailing a table that is missing or empty.
                new MongoCappedTables(config).ring("first");
            } else {
                onMissed.run();
            }
            while (cursor.hasMore() && !Thread.currentThread().isInterrupted()) {
                cursor.advance(WAIT);
                if (!cursor.batch().isEmpty()) {
                    onRings.accept(cursor.batch().stream()
                            .map(ring -> new RawBsonDocument(ring)
                                    .getString(MongoCappedTables.REASON, NO_REASON)
                                    .getValue())
                            .toList());
                }
            }
        }
    }
}
