package cutline.mongo;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoServerException;
import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.FindOneAndUpdateOptions;
import com.mongodb.client.model.ReturnDocument;
import com.mongodb.client.model.Sorts;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.control.Row;
import cutline.control.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/** The control rows, in {@code admin.cutline.state}: {@code {_id, version, at, value}}. */
public final class MongoTable implements Table {
    /** The driver retries within this limit. It is short so that a paused primary holds nobody for long. */
    private static final Duration LIMIT = Duration.ofSeconds(5);

    private static final BsonDocument WITH_CLOCK = BsonDocument.parse("{version: 1, at: 1, value: 1, now: '$$NOW'}");

    private final Server server;
    private final String collection;

    public MongoTable(Server server) {
        this(server, "cutline.state");
    }

    MongoTable(Server server, String collection) {
        this.server = server;
        this.collection = collection;
    }

    private MongoCollection<BsonDocument> rows() {
        return server.collection(Server.ADMIN, collection)
                .withReadConcern(ReadConcern.MAJORITY)
                .withTimeout(LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public Optional<Row<BsonDocument>> get(String id) {
        return find(Filters.eq(id)).stream().findAny();
    }

    @Override
    public List<Row<BsonDocument>> list(Collection<String> prefixes) {
        return find(Filters.or(prefixes.stream().map(MongoTable::under).toList()));
    }

    @Override
    public Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
        try {
            // An upsert, so that `at` comes from the server. No row matches, so a taken id is a duplicate key.
            return write(Filters.and(Filters.eq(id), Filters.exists("version", false)), value, upsert());
        } catch (MongoServerException e) {
            if (ErrorCategory.fromErrorCode(e.getCode()) == ErrorCategory.DUPLICATE_KEY) {
                return Optional.empty();
            }
            throw e;
        }
    }

    @Override
    public Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
        return write(unchanged(expected), value, new FindOneAndUpdateOptions());
    }

    @Override
    public boolean delete(Row<?> expected) {
        return server.inSession(
                session -> rows().deleteOne(session, unchanged(expected)).getDeletedCount() == 1);
    }

    @Override
    public void deleteUnder(String prefix, Collection<String> spared) {
        Bson filter = Filters.and(Stream.concat(
                        Stream.of(under(prefix)), spared.stream().map(other -> Filters.nor(under(other))))
                .toList());
        server.inSession(session -> rows().deleteMany(session, filter));
    }

    @Override
    public Table forDocuments() {
        return new MongoTable(server, "cutline.documents");
    }

    /** Whether this one member holds the row, committed or not. It needs no primary. */
    public boolean hasCopyOf(String id) {
        BsonDocument find = Fields.of(
                "find", collection, "filter", Fields.of("_id", id), "readConcern", ReadConcern.LOCAL.asDocument());
        return !server.firstBatch(Server.ADMIN, find, LIMIT).isEmpty();
    }

    private List<Row<BsonDocument>> find(Bson filter) {
        return server.inSession(session -> rows().find(session, filter)
                .projection(WITH_CLOCK)
                .sort(Sorts.ascending("_id"))
                .batchSize(Integer.MAX_VALUE)
                .map(document -> row(document, "now"))
                .into(new ArrayList<>()));
    }

    private Optional<Row<BsonDocument>> write(Bson filter, BsonDocument value, FindOneAndUpdateOptions options) {
        Bson update = Fields.of(
                "$set",
                Fields.of("version", UUID.randomUUID(), "value", Lossless.forDriver(value)),
                "$currentDate",
                Fields.of("at", true));
        return server.inSession(session -> Optional.ofNullable(
                        rows().findOneAndUpdate(session, filter, update, options.returnDocument(ReturnDocument.AFTER))))
                .map(document -> row(document, "at"));
    }

    private static FindOneAndUpdateOptions upsert() {
        return new FindOneAndUpdateOptions().upsert(true);
    }

    private static Bson under(String prefix) {
        return Filters.and(Filters.gte("_id", prefix), Filters.lt("_id", prefix + '\uffff'));
    }

    private static Bson unchanged(Row<?> row) {
        return Filters.and(Filters.eq(row.id()), Filters.eq("version", row.version()));
    }

    private static Row<BsonDocument> row(BsonDocument document, String clockField) {
        return new Row<>(
                document.getString("_id").getValue(),
                document.getBinary("version").asUuid(),
                Instant.ofEpochMilli(document.getDateTime("at").getValue()),
                Instant.ofEpochMilli(document.getDateTime(clockField).getValue()),
                document.getDocument("value"));
    }
}
