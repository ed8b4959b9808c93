package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Searches one group's oplog for entries on {@code collections}, whoever made them: a migration's count too. A search
 * fails if no member's oplog reaches back far enough.
 */
public record StagingWrites(Hosts hosts, Endpoint group, Set<UUID> collections) {
    private static final BsonDocument PRESENT = Fields.of("$exists", true);
    private static final BsonDocument WHAT = Fields.of("ts", 1, "ui", 1, "op", 1, "o.applyOps.ui", 1);

    public record Entry(UUID collection, ClusterTime time) {}

    /** The first write to a document after {@code time}, leaving out entries that match {@code expected}. */
    public Optional<Entry> firstWrite(ClusterTime time, BsonDocument expected) {
        BsonDocument alone = on(ClientWrites.OF_DOCUMENTS).append("$nor", new BsonArray(List.of(expected)));
        return first(time, Fields.of("$or", List.of(alone, inBatch())));
    }

    /** The first write after {@code time} of a transaction that commits in a later entry, which names no collection. */
    public Optional<Entry> firstUncommitted(ClusterTime time) {
        BsonDocument filter = inBatch();
        filter.putAll(Fields.of("$or", List.of(Fields.of("o.prepare", PRESENT), Fields.of("o.partialTxn", PRESENT))));
        return first(time, filter);
    }

    /** Those that had a command after {@code time}, leaving out entries that match {@code expected}. */
    public Set<UUID> commanded(ClusterTime time, BsonDocument expected) {
        return new OplogSince(hosts, group, time)
                        .find(
                                on(List.of(ClientWrites.COMMAND)).append("$nor", new BsonArray(List.of(expected))),
                                WHAT,
                                0)
                        .stream()
                        .map(entry -> entry.getBinary("ui").asUuid())
                        .collect(Collectors.toSet());
    }

    private BsonDocument on(List<String> ops) {
        return Fields.of("op", Fields.of("$in", ops), "ui", Fields.of("$in", collections));
    }

    private BsonDocument inBatch() {
        return Fields.of("o.applyOps.ui", Fields.of("$in", collections));
    }

    private Optional<Entry> first(ClusterTime time, BsonDocument filter) {
        return new OplogSince(hosts, group, time)
                .find(filter, WHAT, 1).stream()
                        .findFirst()
                        .map(entry -> new Entry(subjectOf(entry), OplogSince.timeOf(entry)));
    }

    private UUID subjectOf(BsonDocument entry) {
        return entry.getDocument("o", new BsonDocument()).getArray("applyOps", new BsonArray(List.of(entry))).stream()
                .map(BsonValue::asDocument)
                .filter(write -> write.isBinary("ui"))
                .map(write -> write.getBinary("ui").asUuid())
                .filter(collections::contains)
                .findFirst()
                .orElseThrow();
    }
}
