package cutline.mongo;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.Filters;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.DocumentValues;
import cutline.bson.Fields;
import cutline.control.CappedTables;
import cutline.control.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The capped collections {@code admin.cutline.commands} and {@code admin.cutline.events}. */
public final class MongoCappedTables implements CappedTables {
    static final String COMMANDS = "cutline.commands";
    static final String REASON = "reason";
    static final String GROUP = "group";
    private static final String EVENTS = "cutline.events";
    private static final String MESSAGE = "message";
    private static final String SUMMARY = "summary";
    private static final long COMMANDS_BYTES = 16 << 10;
    private static final long EVENTS_BYTES = 8 << 20;
    private static final Duration LIMIT = Duration.ofSeconds(2);
    private static final Logger LOG = LoggerFactory.getLogger(MongoCappedTables.class);

    private final Server server;
    private final Set<String> created = ConcurrentHashMap.newKeySet();

    public MongoCappedTables(Server server) {
        this.server = server;
    }

    @Override
    public void ring(String reason) {
        append(COMMANDS, COMMANDS_BYTES, new BsonDocument(REASON, new BsonString(reason)));
    }

    @Override
    public void ring(Group group, String reason) {
        append(COMMANDS, COMMANDS_BYTES, Fields.of(REASON, reason, GROUP, group.id()));
    }

    @Override
    public void post(String job, String source, String message) {
        append(EVENTS, EVENTS_BYTES, logged(job, source, message));
    }

    @Override
    public void audit(String job, String source, String summary, @Nullable String detail) {
        append(
                EVENTS,
                EVENTS_BYTES,
                logged(job, source, detail == null ? summary : summary + ": " + detail)
                        .append(SUMMARY, new BsonString(DocumentValues.removeFrom(summary))));
    }

    @Override
    public List<Event> events() {
        return collection(EVENTS).find().map(event -> parse(event, MESSAGE)).into(new ArrayList<>());
    }

    @Override
    public List<Event> audited(int count) {
        return collection(EVENTS)
                .find(Filters.exists(SUMMARY))
                .sort(Fields.of("$natural", -1))
                .limit(count)
                .map(event -> parse(event, SUMMARY))
                .into(new ArrayList<>())
                .reversed();
    }

    private static BsonDocument logged(String job, String source, String text) {
        String message = DocumentValues.removeFrom(text);
        LOG.info("{}: {}", job, message);
        // The server fills in an empty timestamp.
        return Fields.of("at", new BsonTimestamp(), "job", job, "source", source, MESSAGE, message);
    }

    private static Event parse(BsonDocument event, String text) {
        return new Event(
                ClusterTime.of(event.getTimestamp("at")).instant(),
                Fields.text(event, "job"),
                Fields.text(event, "source"),
                Fields.text(event, text));
    }

    private void append(String name, long capBytes, BsonDocument document) {
        try {
            if (!created.contains(name)) {
                create(name, capBytes);
                created.add(name);
            }
            collection(name).withWriteConcern(WriteConcern.W1).insertOne(document);
        } catch (MongoException e) {
            LOG.debug("could not write to {}", name, e);
        }
    }

    private void create(String name, long capBytes) {
        try {
            admin().createCollection(
                            name, new CreateCollectionOptions().capped(true).sizeInBytes(capBytes));
        } catch (MongoCommandException e) {
            if (e.getErrorCode() != ErrorCodes.NAMESPACE_EXISTS) {
                throw e;
            }
        }
    }

    private MongoCollection<BsonDocument> collection(String name) {
        return admin().getCollection(name, BsonDocument.class);
    }

    private MongoDatabase admin() {
        return server.client().getDatabase(Server.ADMIN).withTimeout(LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
