package cutline.restore.ttl;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.restore.schema.TtlRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Tells which documents one collection's TTL rules would delete at the server's next pass. */
public final class DueDocuments {
    private static final int BYTES_IN_COMMAND = 4 << 20;

    private final Endpoint server;
    private final List<Deadline> deadlines = new ArrayList<>();

    /** Documents that match {@code filter} go if they have a date at {@code path} that is before {@code millis}. */
    private record Deadline(
            List<String> path, long millis, @Nullable FilterJudge filter) {
        boolean hasPassed(byte[] document) {
            return hasDateBefore(RawDocument.of(document).decodeFor(List.of(path.getFirst())), path, millis);
        }
    }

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
        BitSet due = new BitSet();
        for (Deadline deadline : deadlines) {
            List<Integer> undecided = new ArrayList<>();
            for (int i = 0; i < documents.size(); i++) {
                byte[] document = documents.get(i);
                if (!deadline.hasPassed(document)) {
                    continue;
                }
                if (deadline.filter() == null || document.length > BYTES_IN_COMMAND) {
                    due.set(i);
                } else {
                    undecided.add(i);
                }
            }
            FilterJudge filter = deadline.filter();
            if (filter != null) {
                Endpoint.retrying(() -> filter.matching(Lists.transform(undecided, documents::get))).stream()
                        .forEach(place -> due.set(undecided.get(place)));
            }
        }
        return due.cardinality();
    }

    private void add(BsonDocument definition, String path, Instant now) {
        Long seconds = TtlRules.seconds(definition);
        if (seconds != null) {
            deadlines.add(new Deadline(
                    Splitter.on('.').splitToList(path),
                    now.toEpochMilli() - TimeUnit.SECONDS.toMillis(seconds),
                    FilterJudge.ofPartialIndex(definition, server.server()).orElse(null)));
        }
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
