package cutline.mongo;

import com.mongodb.MongoException;
import com.mongodb.client.model.Filters;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.work.Work;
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
public record CommandListener(Server config, Clock clock, Duration reopenAfter) {
    private static final Logger LOG = LoggerFactory.getLogger(CommandListener.class);
    private static final Duration REOPEN_AFTER = Duration.ofSeconds(1);
    private static final BsonString NO_REASON = new BsonString("");
    private static final BsonDocument WAIT = BsonDocument.parse("{maxTimeMS: 20000}");

    public CommandListener(Server config, Clock clock) {
        this(config, clock, REOPEN_AFTER);
    }

    /**
     * Runs until the thread is interrupted. {@code onRing} is also called whenever a ring may have been missed. The server
     * passes over the rings for other groups, or else each restart of a member would cost two commands for every agent.
     */
    public void listen(Group group, Runnable onRing) {
        listen(group, onRing, _ -> onRing.run());
    }

    /** The same, but it tells the two apart. {@code onRings} gets the reason of each. */
    public void listen(Group group, Runnable onMissed, Consumer<List<String>> onRings) {
        BsonDocument filter =
                Filters.in(MongoCappedTables.GROUP, null, group.id()).toBsonDocument();
        while (true) {
            // Its open cursor holds up nobody's work.
            try (Work.Scope _ = Work.on(null)) {
                tail(filter, onMissed, onRings);
            } catch (MongoException e) {
                LOG.debug("the doorbell's cursor ended", e);
            }
            clock.sleep(reopenAfter);
        }
    }

    private void tail(BsonDocument filter, Runnable onMissed, Consumer<List<String>> onRings) {
        BsonDocument find = Fields.of("find", MongoCappedTables.COMMANDS, "filter", filter);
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
