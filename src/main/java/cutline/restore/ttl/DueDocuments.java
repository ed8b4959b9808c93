package cutline.restore.ttl;

import com.google.common.base.Splitter;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.restore.schema.TtlRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Tells which documents one collection's TTL rules would delete at the server's next pass. */
public final class DueDocuments {
    private static final int BYTES_IN_COMMAND = 4 << 20;

    private final Endpoint server;
    private final List<Deadline> deadlines = new ArrayList<>();

    /** Documents that match {@code filter} go if they have a date at {@code path} that is before {@code millis}. */
    private record Deadline(List<String> path, long millis, BsonDocument filter) {}

    /** {@code server} only gives the time, and evaluates the filters of partial indexes. A time series is given as its buckets. */
    public DueDocuments(Endpoint server, BsonDocument options, List<BsonDocument> indexes) {
        this.server = server;
        Instant now = Instant.ofEpochMilli(server.run(Server.ADMIN, Server.command("hello"))
                .getDateTime("localTime")
                .getValue());
        String latest = options.isDocument("timeseries")
                ? "control.max." + Fields.text(options.getDocument("timeseries"), "timeField")
                : null;
        add(options, latest == null ? "_id" : latest, now);
        for (BsonDocument index : indexes) {
            BsonDocument key = index.getDocument("key");
            if (!index.containsKey("clustered") && (latest != null || key.size() == 1)) {
                add(index, latest == null ? key.getFirstKey() : latest, now);
            }
        }
    }

    public boolean canBeAny() {
        return !deadlines.isEmpty();
    }

    public long count(List<byte[]> documents) {
        long due = 0;
        List<BsonDocument> undecided = new ArrayList<>();
        List<String> dated =
                deadlines.stream().map(deadline -> deadline.path().getFirst()).toList();
        int bytes = 0;
        for (byte[] raw : documents) {
            BsonDocument document = RawDocument.of(raw).decodeFor(dated);
            List<Deadline> passed = deadlines.stream()
                    .filter(deadline -> hasDateBefore(document, deadline.path(), deadline.millis()))
                    .toList();
            if (passed.stream().anyMatch(deadline -> deadline.filter().isEmpty() || raw.length > BYTES_IN_COMMAND)) {
                due++;
            } else if (!passed.isEmpty()) {
                undecided.add(Fields.of("$literal", new RawBsonDocument(raw)));
                bytes += raw.length;
            }
            if (bytes > BYTES_IN_COMMAND) {
                due += countOnServer(undecided);
                undecided.clear();
                bytes = 0;
            }
        }
        return due + countOnServer(undecided);
    }

    private void add(BsonDocument definition, String path, Instant now) {
        Long seconds = TtlRules.seconds(definition);
        if (seconds != null) {
            deadlines.add(new Deadline(
                    Splitter.on('.').splitToList(path),
                    now.toEpochMilli() - TimeUnit.SECONDS.toMillis(seconds),
                    definition.getDocument("partialFilterExpression", new BsonDocument())));
        }
    }

    private long countOnServer(List<BsonDocument> literals) {
        if (literals.isEmpty()) {
            return 0;
        }
        List<BsonDocument> matches = deadlines.stream()
                .map(deadline -> Fields.of(
                        "$and",
                        List.of(
                                deadline.filter(),
                                Fields.of(
                                        String.join(".", deadline.path()),
                                        Fields.of("$lt", new BsonDateTime(deadline.millis()))))))
                .toList();
        List<BsonDocument> pipeline = List.of(
                Fields.of("$documents", literals),
                Fields.of("$match", Fields.of("$or", matches)),
                Fields.of("$count", "n"));
        return server.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of())).stream()
                .mapToLong(result -> result.getNumber("n").longValue())
                .sum();
    }

    private static boolean hasDateBefore(BsonValue value, List<String> path, long millis) {
        return switch (value) {
            case BsonArray array -> array.stream().anyMatch(element -> hasDateBefore(element, path, millis));
            case BsonDateTime date -> path.isEmpty() && date.getValue() < millis;
            case BsonDocument document
            when !path.isEmpty() && document.containsKey(path.getFirst()) ->
                hasDateBefore(document.get(path.getFirst(), document), path.subList(1, path.size()), millis);
            default -> false;
        };
    }
}
