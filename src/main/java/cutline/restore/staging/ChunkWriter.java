package cutline.restore.staging;

import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.mongo.Endpoint;
import cutline.mongo.MajorityCommit;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.CollectionAt.Chunk;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.RoutingEntries;
import cutline.restore.schema.ShardRouting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;

/**
 * Gives an empty staging collection more ranges than {@code shardCollection} can create, which sends them all in one
 * document. That command makes only the {@link #firstRanges}, so that every shard has the collection. The rest are written
 * into {@code config.chunks}, a step at a time. A step is one transaction that replaces one chunk by its pieces, so the
 * table is always whole, and a step that arrives late finds its chunk gone.
 */
final class ChunkWriter {
    private static final String CHUNKS = "chunks";
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final int STEP_BYTES = 2 << 20;
    /** All that a chunk's document holds beside its bounds, roughly. */
    private static final int CHUNK_BYTES = 200;

    private final List<Chunk> wanted;
    private final List<Integer> firstOfShard = new ArrayList<>();
    private final List<Integer> firstOfStep = new ArrayList<>();
    private long bytes;

    ChunkWriter(List<Chunk> wanted) {
        this.wanted = wanted;
        Set<String> shards = new HashSet<>();
        long stepEnd = 0;
        for (int i = 0; i < wanted.size(); i++) {
            Chunk range = wanted.get(i);
            boolean newShard = shards.add(range.shard());
            if (newShard) {
                firstOfShard.add(i);
            }
            if (newShard || bytes >= stepEnd) {
                firstOfStep.add(i);
                stepEnd = bytes + STEP_BYTES;
            }
            bytes += CHUNK_BYTES + 2L * RawDocument.of(range.min()).length();
        }
    }

    /** The ranges for the server's own commands to lay out: all if they are few, and otherwise one for each shard. */
    List<Chunk> firstRanges() {
        if (bytes <= STEP_BYTES) {
            return wanted;
        }
        List<Chunk> ranges = new ArrayList<>();
        for (int i = 0; i < firstOfShard.size(); i++) {
            Chunk first = wanted.get(firstOfShard.get(i));
            ranges.add(
                    new Chunk(first.min(), wanted.get(end(firstOfShard, i) - 1).max(), first.shard()));
        }
        return ranges;
    }

    /** Migrations must be forbidden already. It continues where an earlier call stopped. */
    void writeTheRest(Hosts hosts, Name staging) {
        if (bytes <= STEP_BYTES) {
            return;
        }
        BsonDocument entry = hosts.config("collections", Fields.of("_id", staging)).stream()
                .findAny()
                .orElseThrow(() -> new Failure("something else dropped " + staging));
        UUID uuid = RoutingEntries.uuidOf(entry);
        for (int step = 0; step < firstOfStep.size(); step++) {
            int from = firstOfStep.get(step);
            int to = end(firstOfStep, step);
            if (Endpoint.retrying(() -> split(hosts, uuid, from, to))) {
                nudgeShards(hosts, entry);
            }
        }
    }

    /**
     * For a group that is about to load {@code copy}, while the leader may still be writing. A shard logs a write to a range that
     * it does not own as a migration's, and the watch over staging would pass over a client's.
     */
    void awaitWritten(StagingCopy copy) {
        if (bytes <= STEP_BYTES) {
            return;
        }
        Hosts hosts = copy.job().hosts();
        RoutingEntries entries = new RoutingEntries(hosts);
        // With none, it has been dropped, and the load will say so.
        while (entries.countRanges(List.of(copy.uuid())).values().stream().anyMatch(count -> count < wanted.size())) {
            copy.job().heldLease().pause(LOOK_EVERY);
        }
        hosts.config("collections", Fields.of("uuid", copy.uuid()))
                .forEach(entry -> new ShardRouting(copy.group()).nudge(entry, hosts.chunkVersion(copy.uuid())));
    }

    /** A shard stores its copy of the ranges about as slowly as they are written, so it begins while the next step runs. */
    private void nudgeShards(Hosts hosts, BsonDocument entry) {
        BsonTimestamp newest = hosts.chunkVersion(RoutingEntries.uuidOf(entry));
        for (int first : firstOfShard) {
            ShardRouting shard = new ShardRouting(hosts.shard(wanted.get(first).shard()));
            Thread.startVirtualThread(() -> shard.nudge(entry, newest));
        }
    }

    /** An empty change waits until each shard has stored its copy of the ranges. Else the rename would, with writes blocked. */
    void awaitShardsCopies(Hosts hosts, Name staging) {
        if (bytes <= STEP_BYTES) {
            return;
        }
        try {
            hosts.router()
                    .change(staging.db(), Fields.of("collMod", staging.visible().collection()));
        } catch (Rejected _) {
            // It only saves time.
        }
    }

    private int end(List<Integer> firsts, int index) {
        return index + 1 < firsts.size() ? firsts.get(index + 1) : wanted.size();
    }

    /** False if the step had been taken. What is left beyond its ranges goes to the shard of the next one. */
    private boolean split(Hosts hosts, UUID uuid, int from, int to) {
        Chunk first = wanted.get(from);
        BsonDocument whole = hosts.config(CHUNKS, Fields.of("uuid", uuid, "min", first.min())).stream()
                .findAny()
                .orElseThrow(() -> new Failure("something else changed the ranges of a staging collection"));
        BsonDocument max = whole.getDocument("max");
        if (isSame(max, first.max())) {
            return false;
        }
        List<Chunk> pieces = new ArrayList<>(wanted.subList(from, to));
        if (!isSame(max, pieces.getLast().max())) {
            pieces.add(new Chunk(wanted.get(to).min(), max, wanted.get(to).shard()));
        }
        int major = hosts.chunkVersion(uuid).getTime() + 1;
        List<BsonDocument> documents = new ArrayList<>();
        pieces.forEach(piece -> documents.add(document(whole, piece, new BsonTimestamp(major, documents.size()))));
        replace(hosts.leadingPrimary(), whole, documents);
        return true;
    }

    private static BsonDocument document(BsonDocument whole, Chunk piece, BsonTimestamp version) {
        BsonTimestamp since = whole.getArray("history").getFirst().asDocument().getTimestamp("validAfter");
        return Fields.of(
                "_id", new BsonObjectId(),
                "uuid", whole.getBinary("uuid"),
                "min", piece.min(),
                "max", piece.max(),
                "shard", piece.shard(),
                "lastmod", version,
                "onCurrentShardSince", since,
                "history", List.of(Fields.of("validAfter", since, "shard", piece.shard())));
    }

    private static void replace(Endpoint config, BsonDocument whole, List<BsonDocument> pieces) {
        BsonDocument unchanged = Fields.of("_id", whole.getObjectId("_id"), "lastmod", whole.getTimestamp("lastmod"));
        BsonDocument delete = Fields.of("delete", CHUNKS, "deletes", List.of(Fields.of("q", unchanged, "limit", 1)));
        config.server().inSession(session -> {
            Endpoint.startTransaction(session);
            if (config.writeIn(session, Server.CONFIG, delete) != 1) {
                throw new MongoException("another holder is writing the same ranges");
            }
            config.writeIn(session, Server.CONFIG, Fields.of("insert", CHUNKS, "documents", pieces));
            MajorityCommit.commit(config, session);
            return true;
        });
    }

    private static boolean isSame(BsonDocument bound, BsonDocument other) {
        return Arrays.equals(ShardKey.ofBound(bound), ShardKey.ofBound(other));
    }
}
