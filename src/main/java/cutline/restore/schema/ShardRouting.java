package cutline.restore.schema;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.ShardVersion;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one shard believes of a collection's ranges. It serves any router that believes the same, so after {@code
 * config.collections} has been written directly, it must be taught. Each {@code entry} is from that table.
 */
public record ShardRouting(Endpoint primary) {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRouting.class);
    private static final String RANGES = "cache.chunks.";
    private static final String STORED = "cache.collections";
    private static final BsonString UNKNOWN_VERSION = new BsonString("UNKNOWN");
    private static final RetryPolicy<Boolean> UNTIL_STORED = RetryPolicy.<Boolean>builder()
            .handleResult(false)
            .abortOn(RuntimeException.class)
            .withDelay(Duration.ofMillis(50))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofMinutes(1))
            .build();

    /** One that holds none asks the config group before it serves any router, as after a restart. */
    public boolean holdsVersionOf(Name name) {
        return !UNKNOWN_VERSION.equals(
                primary.run(Server.ADMIN, Fields.of("getShardVersion", name)).get("global"));
    }

    /**
     * Asks as a router does, so it returns only once the shard goes by {@code entry}.
     *
     * @param version of the shard's newest range; zero if it has none
     */
    public void teach(BsonDocument entry, BsonTimestamp version) {
        primary.all(nameIn(entry).db(), asRouter(entry, version));
    }

    private static BsonDocument asRouter(BsonDocument entry, BsonTimestamp version) {
        BsonDocument find = Fields.of(
                "find", nameIn(entry).collection(), "filter", Fields.of("_id", new BsonObjectId()), "limit", 1);
        find.putAll(ShardVersion.of(entry, version));
        return find;
    }

    private static Name nameIn(BsonDocument entry) {
        return Name.parse(Fields.text(entry, "_id"));
    }

    /**
     * Before {@link #teach}. A shard keeps each name's ranges in a table, which it drops and creates again when it finds there
     * another collection's. That is most of what teaching costs. Without its note of whose they are, it writes over them instead,
     * as it does after a crash. That leaves none behind only if the shard key is the same.
     */
    public void forgetEarlierCollections(List<BsonDocument> entries) {
        List<BsonDocument> deletes = Lists.transform(entries, entry -> {
            BsonDocument earlier = Fields.of(
                    "_id", Fields.text(entry, "_id"),
                    "timestamp", Fields.of("$lt", entry.getTimestamp("timestamp")),
                    "key", Fields.of("$eq", entry.getDocument("key")),
                    "refreshing", false);
            return Fields.of("q", earlier, "limit", 1);
        });
        if (!deletes.isEmpty()) {
            primary.configure(Server.CONFIG, Fields.of("delete", STORED, "deletes", deletes));
        }
    }

    /**
     * Creates the tables in which the shard will keep the ranges of {@code names}, so that {@link #teach} need not. It has none
     * for a name that no router has asked it about, even if it has that collection.
     */
    public void makeRoomFor(Set<Name> names) {
        Set<String> present = primary.all(Server.CONFIG, Fields.of("listCollections", 1, "nameOnly", true)).stream()
                .map(table -> Fields.text(table, "name"))
                .collect(Collectors.toSet());
        BsonDocument index = Fields.of("key", Fields.of("lastmod", 1), "name", "lastmod_1");
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                names.stream()
                        .map(name -> RANGES + name)
                        .filter(table -> !present.contains(table))
                        .toList(),
                table ->
                        primary.configure(Server.CONFIG, Fields.of("createIndexes", table, "indexes", List.of(index))));
    }

    /** Has the shard read the ranges up to {@code newest}, and store them in the background. It only saves time later. */
    public void nudge(BsonDocument entry, BsonTimestamp newest) {
        try {
            primary.server().run(nameIn(entry).db(), asRouter(entry, newest));
        } catch (MongoException e) {
            // It has read them also if it then finds the version wrong.
            LOG.debug("a shard's answer to a nudge", e);
        }
    }

    /** After {@link #teach}. The primary stores what it has learnt a moment later, and only that makes its secondaries forget. */
    public void awaitStored(List<BsonDocument> entries) {
        BsonDocument current = Fields.of(
                "epoch",
                Fields.of("$in", Lists.transform(entries, entry -> entry.getObjectId("lastmodEpoch"))),
                "refreshing",
                false);
        BsonDocument count = Fields.of("count", STORED, "query", current, "readConcern", Fields.of("level", "local"));
        if (!Failsafe.with(UNTIL_STORED)
                .get(() -> primary.run(Server.CONFIG, count).getNumber("n").intValue() >= entries.size())) {
            throw new MongoException("a shard has not stored the ranges of the restored collections");
        }
    }
}
