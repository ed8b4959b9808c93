package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.diff.RandomHistory.Seen;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The store gives the writes that a client saw, through migrations and changes of shard key. */
class DocumentWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static MongoClient client;
    private static RandomHistory history;
    private static ClusterTime start;
    private static ClusterTime end;

    @BeforeAll
    static void makeHistory() {
        sandbox = LAB.sandbox(
                ClusterSpec.sharded(3).members(1).mongodArguments("--setParameter=orphanCleanupDelaySecs=0"));
        client = sandbox.cluster().client();
        history = new RandomHistory(client, "a", "parcels", 120, Long.getLong("seed", 1));
        sandbox.init();
        sandbox.cli().json("backup");
        start = history.now();
        history.play(400, 8);
        history.refineShardKey();
        history.play(200, 4);
        end = history.now();
        sandbox.awaitRestorable(end);
    }

    @Test
    void anySpanHasTheWritesThatAClientSaw() {
        Random random = new Random(1);
        List<Seen> seen = history.seen();
        try (ObjectStore store = openStore()) {
            compare(store, new Span(start, end));
            for (int i = 0; i < 10; i++) {
                int first = random.nextInt(seen.size());
                int last = random.nextInt(first, seen.size());
                compare(store, new Span(seen.get(first).after(), seen.get(last).by()));
            }
        }
    }

    @Test
    void readingCanBeLimitedToEarlyWritesAndResumedAtAKey() {
        ClusterTime early = history.seen().get(5).by();
        try (ObjectStore store = openStore()) {
            DocumentWrites writes = writes(store, new Span(start, end));
            List<Write> all = writes.read(writes.range()).toList();
            Set<Key> touched = all.stream()
                    .filter(write -> !write.time().isAfter(early))
                    .map(Write::key)
                    .collect(Collectors.toSet());
            assertThat(describe(writes.read(writes.range(), early).toList()))
                    .containsAll(describe(all.stream()
                            .filter(write -> touched.contains(write.key()))
                            .toList()))
                    .hasSizeLessThan(all.size());
            Key middle = all.get(all.size() / 2).key();
            assertThat(describe(writes.read(writes.range().after(middle)).toList()))
                    .isEqualTo(describe(all.stream()
                            .filter(write -> write.key().compareTo(middle) > 0)
                            .toList()));
        }
    }

    /** Only the third shard's log of the span names the document, and only the first owned it at the start. */
    @Test
    void aRangeThatMovesOnFromTheMiddleOfAMigrationIsNoWrite() {
        List<ReplicaSet> shards = sandbox.cluster().shards();
        String move = "{moveChunk: 'far.crates', find: {_id: 1}, to: '%s'}";
        String keepOrphans = "{setParameter: 1, orphanCleanupDelaySecs: %d}";
        sandbox.cluster()
                .admin(new Document("enableSharding", "far")
                        .append("primaryShard", shards.get(0).name()));
        sandbox.cluster().admin(Document.parse("{shardCollection: 'far.crates', key: {_id: 1}}"));
        client.getDatabase("far").getCollection("crates").insertOne(new Document("_id", 1));
        ClusterTime moved;
        shards.forEach(shard -> shard.primary().admin(Document.parse(keepOrphans.formatted(900))));
        try {
            sandbox.cluster().admin(Document.parse(move.formatted(shards.get(1).name())));
            sandbox.cluster().admin(Document.parse(move.formatted(shards.get(2).name())));
            moved = history.now();
        } finally {
            shards.forEach(shard -> shard.primary().admin(Document.parse(keepOrphans.formatted(0))));
        }
        sandbox.awaitRestorable(moved);

        try (MongoClient second = MongoClients.create(shards.get(1).uri());
                ObjectStore store = openStore()) {
            Document copied = Objects.requireNonNull(second.getDatabase("local")
                    .getCollection("oplog.rs")
                    .find(Document.parse("{$or: [{ns: 'far.crates', op: 'i'}, {'o.applyOps.ns': 'far.crates'}]}"))
                    .first());
            Span span = new Span(ClusterTime.of(copied.get("ts", BsonTimestamp.class)), moved);
            DocumentWrites writes = CollectionHistory.read(
                            new Archive(store).view(), new RunReader(store), "far", "crates", span)
                    .requireOneCollection();

            assertThat(describe(writes.read(writes.range()).toList())).isEmpty();
        }
    }

    @Test
    void aTransactionIsWholeAcrossShards() {
        MongoCollection<Document> accounts = client.getDatabase("a").getCollection("accounts");
        sandbox.cluster().admin(Document.parse("{shardCollection: 'a.accounts', key: {_id: 'hashed'}}"));
        accounts.insertMany(
                IntStream.range(0, 20).mapToObj(id -> new Document("_id", id)).toList());
        ClusterTime before = history.now();
        try (ClientSession session = client.startSession()) {
            for (int from = 0; from < 20; from += 2) {
                int first = from;
                session.withTransaction(() -> List.of(
                        accounts.updateOne(session, Filters.eq(first), Updates.inc("cents", -1)),
                        accounts.updateOne(session, Filters.eq(first + 1), Updates.inc("cents", 1))));
                accounts.updateOne(Filters.eq(first), Updates.inc("visits", 1));
            }
        }
        accounts.deleteMany(new Document());
        ClusterTime after = history.now();
        sandbox.awaitRestorable(after);
        try (ObjectStore store = openStore()) {
            LoggedTransactions transactions = new LoggedTransactions(
                    ClusterLog.of(new Archive(store).view(), new RunReader(store), new Span(before, after)));
            assertThat(transactions.unrecorded()).isEmpty();
            assertThat(transactions.read().toList())
                    .map(each -> each.keys().stream()
                            .sorted()
                            .map(Key::id)
                            .map(HexFormat.of()::formatHex)
                            .toList())
                    .isEqualTo(IntStream.range(0, 10)
                            .mapToObj(n -> List.of(idInHex(2 * n), idInHex(2 * n + 1)))
                            .toList());
        }
    }

    private static String idInHex(int id) {
        return HexFormat.of().formatHex(SortKey.of(new BsonInt32(id)));
    }

    private static void compare(ObjectStore store, Span span) {
        DocumentWrites writes = writes(store, span);
        List<Write> found = writes.read(writes.range()).toList();
        List<Seen> expected = history.seen().stream()
                .filter(each ->
                        !each.after().isBefore(span.from()) && !each.by().isAfter(span.to()))
                .sorted(Comparator.comparingInt(Seen::id))
                .toList();
        assertThat(describe(found))
                .isEqualTo(expected.stream()
                        .map(each -> RandomHistory.json(each.was()) + " -> " + RandomHistory.json(each.now()))
                        .toList());
        for (int i = 0; i < found.size(); i++) {
            assertThat(found.get(i).time())
                    .isBetween(expected.get(i).after().next(), expected.get(i).by());
            assertThat(found.get(i).twin()).isFalse();
        }
    }

    private static List<String> describe(List<Write> writes) {
        return writes.stream()
                .map(write -> json(write.before()) + " -> " + json(write.after()))
                .toList();
    }

    private static String json(byte @Nullable [] document) {
        return RandomHistory.json(document == null ? null : new RawBsonDocument(document));
    }

    private static DocumentWrites writes(ObjectStore store, Span span) {
        return CollectionHistory.read(new Archive(store).view(), new RunReader(store), "a", "parcels", span)
                .requireOneCollection();
    }

    private static ObjectStore openStore() {
        return Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()));
    }
}
