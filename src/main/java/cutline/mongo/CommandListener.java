package cutline.mongo;

import com.mongodb.MongoException;
import cutline.base.Clock;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tails the capped command table. It reads at {@code local}, because a majority waiter is woken by every commit, and
 * 150 of them cost the config primary three cores. Whoever is woken then reads the real rows at majority.
 */
public record CommandListener(Server config, Clock clock) {
    private static final Logger LOG = LoggerFactory.getLogger(CommandListener.class);
    private static final Duration REOPEN_AFTER = Duration.ofSeconds(1);
    private static final BsonDocument WAIT = BsonDocument.parse("{maxTimeMS: 20000}");

    /** Runs until the thread is interrupted. {@code onRing} is also called whenever a ring may have been missed. */
    public void listen(Runnable onRing) {
        while (true) {
            try {
                tail(onRing);
            } catch (MongoException e) {
                LOG.debug("the doorbell's cursor ended", e);
            }
            clock.sleep(REOPEN_AFTER);
        }
    }

    private void tail(Runnable onRing) {
        BsonDocument find = new BsonDocument("find", new BsonString(MongoCappedTables.COMMANDS));
        find.putAll(BsonDocument.parse("{tailable: true, awaitData: true, readConcern: {level: 'local'}}"));
        try (RawCursor cursor = config.open(Server.ADMIN, find)) {
            if (cursor.batch().isEmpty()) {
                // There is no tailing a table that is missing or empty.
                new MongoCappedTables(config).ring("first");
            }
            while (cursor.hasMore() && !Thread.currentThread().isInterrupted()) {
                if (!cursor.batch().isEmpty()) {
                    onRing.run();
                }
                cursor.advance(WAIT);
            }
        }
    }
}
