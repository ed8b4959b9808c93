package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoNamespace;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.RenameCollectionOptions;
import com.mongodb.client.model.Updates;
import cutline.archive.Base;
import cutline.archive.Manifest;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.run.LargeDocuments;
import cutline.run.RunRef;
import cutline.store.StoreUnavailable;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.types.MaxKey;
import org.bson.types.MinKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Images of every kind of collection, taken under writes and DDL, on each supported MongoDB. */
@ParameterizedClass
@ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
class CollectionKindsIT {
    private static final String CLUSTERED = "clusteredIndex: {key: {_id: 1}, unique: true}";
    private static final String COLLATED = "collation: {locale: 'en', strength: 2}";
    private static final int COUNT = 12_000;

    private static LocalCluster cluster;
    private static Node node;
    private static Rig rig;
    private final WatchedStore store = new WatchedStore();
    private final MongoDatabase db = cluster.client().getDatabase("kinds");

    @Parameter
    String version;

    @BeforeParameterizedClassInvocation
    static void start(String version, @TempDir Path folder) {
        cluster = LocalCluster.start(
                ClusterSpec.replicaSet()
                        .members(1)
                        .version(version)
                        .cacheMb(1024)
                        .oplogMb(1024),
                folder);
        node = cluster.config().primary();
        rig = new Rig(node);
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        rig.close();
        cluster.close();
    }

    @AfterEach
    void dropData() {
        db.drop();
    }

    @Test
    void everyKindIsExactUnderWrites() {
        List<Kind> kinds = List.of(
                new Kind(create("ordered", ""), Data::orderedId),
                new Kind(create("random", ""), Data::randomId),
                new Kind(create("clustered", CLUSTERED), Data::randomId),
                new Kind(create("collated", COLLATED), CollectionKindsIT::cased),
                new Kind(
                        create("collatedRandom", COLLATED),
                        i -> Data.randomId(i).toString()),
                new Kind(create("clusteredCollated", CLUSTERED + "," + COLLATED), CollectionKindsIT::cased));
        for (Kind kind : kinds) {
            Data.load(kind.collection(), COUNT, kind.ids(), 1);
            for (Object id : Arrays.asList(new MinKey(), new MaxKey(), null, -0.5, new Document("a", 1), true)) {
                kind.collection().insertOne(Data.document(id, 100));
            }
        }
        db.getCollection("ordered").createIndex(Indexes.hashed("n"));
        create("empty", "validator: {n: {$gt: 0}}");
        db.createView("view", "ordered", List.of(new Document("$limit", 1)));
        MongoCollection<Document> readings = create("readings", "timeseries: {timeField: 'at', metaField: 'sensor'}");
        AtomicInteger tick = new AtomicInteger();
        Base base = Data.during(
                random -> {
                    Kind kind = kinds.get(random.nextInt(kinds.size()));
                    Data.change(kind.collection(), COUNT, kind.ids(), random);
                    readings.insertOne(new Document("at", Instant.ofEpochSecond(tick.incrementAndGet()))
                            .append("sensor", random.nextInt(20)));
                },
                () -> copy(10_000_000));
        Truth.assertExact(node, store, base);
    }

    /** A {@code $sample} of these would abort MongoDB 7.0 and 8.0. */
    @Test
    void largeCollectionsWithAFieldNamedAsMetadataAreCopied() {
        for (MongoCollection<Document> collection :
                List.of(create("clustered", CLUSTERED), create("collated", COLLATED))) {
            collection.insertMany(IntStream.range(0, 2_000)
                    .mapToObj(i -> Data.document(cased(i), 10_000).append("$pt", 1.5))
                    .toList());
        }
        Truth.assertExact(node, store, copy(0));
    }

    /** A query that reads too much for its time limit would be repeated for ever. */
    @Test
    void planningReadsFewLargeDocumentsOfACollatedCollectionAtOnce() {
        MongoCollection<Document> collection = create("collated", COLLATED);
        IntStream.range(0, 60).forEach(i -> collection.insertOne(Data.document(cased(i), 1 << 20)));
        db.runCommand(new Document("profile", 2).append("filter", Document.parse("{'command.projection._id': 1}")));

        Base base = copy(0);

        db.runCommand(new Document("profile", 0).append("filter", "unset"));
        assertThat(db.getCollection("system.profile").distinct("docsExamined", Integer.class))
                .isNotEmpty()
                .allMatch(documents -> documents <= 32);
        db.getCollection("system.profile").drop();
        Truth.assertExact(node, store, base);
    }

    /** MongoDB 7.0 reads such a collection without a snapshot, and each document of a batch then has its own time. */
    @Test
    void aTakeoverLosesNothingOfAClusteredCappedCollection() {
        Data.load(create("ring", CLUSTERED), 1500, Data::orderedId, 1);
        db.runCommand(BsonDocument.parse("{convertToCapped: 'ring', size: 10000000}"));
        String backup = UUID.randomUUID().toString();
        for (int turn = 0; turn < 3; turn++) {
            store.failFromUpload(turn == 0 ? 3 : 2);
            assertThatThrownBy(() -> rig.copy(node, store, backup, 300_000)).isInstanceOf(StoreUnavailable.class);
        }
        store.heal();
        Truth.assertExact(node, store, rig.copy(node, store, backup, 0));
    }

    /** It is too large to share a run with its neighbours. */
    @Test
    void aTakeoverContinuesACappedCollectionThatIsBeingUpdated() {
        MongoCollection<Document> capped = create("capped", "capped: true, size: 100000000");
        Data.load(capped, COUNT, Data::randomId, 1);
        String backup = UUID.randomUUID().toString();
        Base base = Data.during(
                random -> capped.updateOne(Filters.eq(Data.randomId(random.nextInt(COUNT))), Updates.inc("n", 1)),
                () -> {
                    store.failFromUpload(4);
                    assertThatThrownBy(() -> rig.copy(node, store, backup, 1_000_000))
                            .isInstanceOf(StoreUnavailable.class);
                    store.heal();
                    return rig.copy(node, store, backup, 0);
                });

        Truth.assertExact(node, store, base);
        assertThat(new Manifest(store, base.manifest())
                        .runs().stream().mapToLong(RunRef::versions).sum())
                .as("documents stored, with the catalog and the server's own")
                .isLessThan(COUNT + 100);
    }

    @Test
    void aTakeoverAmongHugeIdsLosesNothingAndSavesNone() {
        MongoCollection<Document> huge = create("huge", "");
        for (int i = 0; i < 6; i++) {
            byte[] id = new byte[i < 4 ? 2_000_000 : 6_500_000];
            new Random(i).nextBytes(id);
            huge.insertOne(new Document("_id", id));
        }
        String backup = UUID.randomUUID().toString();
        store.failFromUpload(4);
        assertThatThrownBy(() -> rig.copy(node, store, backup, 0)).isInstanceOf(StoreUnavailable.class);
        store.heal();
        Base base = rig.copy(node, store, backup, 0);

        Truth.assertExact(node, store, base);
        assertThat(store.list(""))
                .filteredOn(object ->
                        object.key().contains("/links/") || object.key().equals(base.manifest()))
                .allMatch(object -> object.size() < 50_000);
    }

    @Test
    void cappedCollectionsKeepTheirOrderWhileTheyWrapAndChange() {
        MongoCollection<Document> capped =
                create("capped", "capped: true, size: 4000000").withWriteConcern(WriteConcern.W1);
        create("emptyCapped", "capped: true, size: 4096");
        Data.load(capped, 5000, Data::randomId, 1);
        AtomicInteger next = new AtomicInteger(5000);
        Base base = Data.during(
                random -> {
                    // Applying this update twice, or not at all, would show.
                    Object id = Data.randomId(random.nextBoolean() ? 4900 : 4000 + random.nextInt(1000));
                    capped.updateOne(
                            Filters.eq(id), Updates.combine(Updates.inc("n", 1), Updates.rename("text", "moved")));
                    capped.updateOne(Filters.eq(id), Updates.rename("moved", "text"));
                    if (random.nextInt(4) == 0 && next.get() < 6500) {
                        capped.insertOne(Data.document(Data.randomId(next.getAndIncrement()), Data.DOCUMENT_BYTES));
                    }
                },
                () -> {
                    store.failFromUpload(3);
                    String backup = UUID.randomUUID().toString();
                    assertThatThrownBy(() -> rig.copy(node, store, backup, 1_000_000))
                            .hasMessageContaining("ended this turn");
                    store.heal();
                    return rig.copy(node, store, backup, 2_000_000);
                });
        Truth.assertExact(node, store, base);
    }

    @Test
    void hugeDocumentsAmongTinyOnesAreAllCopied() {
        int nearlyAll = (16 << 20) - 100;
        for (Kind kind : List.of(
                new Kind(create("ordered", ""), Data::orderedId),
                new Kind(create("capped", "capped: true, size: 200000000"), Data::randomId))) {
            List<Document> documents = new ArrayList<>();
            for (int i = 0; i < 3000; i++) {
                documents.add(Data.document(kind.ids().apply(i), i % 1000 == 998 || i == 2997 ? nearlyAll : 20));
            }
            kind.collection().insertMany(documents);
        }
        Truth.assertExact(node, store, copy(30_000_000));
    }

    @Test
    void aHugeDocumentWaitsWhileAnotherJobHoldsOne() {
        create("huge", "").insertOne(Data.document(1, 15 << 20));
        FutureTask<Base> copying = new FutureTask<>(() -> copy(0));

        LargeDocuments.runInTurnIf(true, () -> {}, () -> {
            Thread.ofPlatform().start(copying);
            Await.until("the copy to get there", () -> copying.isDone() || LargeDocuments.isAwaited());
            assertThat(copying).isNotDone();
        });

        Truth.assertExact(node, store, Parallel.await(copying));
    }

    @Test
    void renamesAndDropsDuringTheCopyLoseNothing() {
        for (String name : List.of("renamed", "dropped", "replaced", "recreated")) {
            Data.load(create(name + "Ordered", ""), COUNT, Data::orderedId, 1);
            Data.load(create(name + "Random", ""), COUNT, Data::randomId, 1);
        }
        db.runCommand(
                Document.parse("{applyOps: [{op: 'c', ns: 'kinds.$cmd', o: {create: 'tmp.agg_out', temp: true}}]}"));
        Data.load(db.getCollection("tmp.agg_out"), 100, Data::orderedId, 1);
        store.beforeUpload(count -> {
            if (count == 3) {
                rename("tmp.agg_out", "out");
                for (String order : List.of("Ordered", "Random")) {
                    rename("renamed" + order, "replaced" + order);
                    db.getCollection("dropped" + order).drop();
                    db.getCollection("recreated" + order).drop();
                    db.getCollection("recreated" + order).insertOne(Data.document(1, 100));
                }
            }
        });
        Truth.assertExact(node, store, copy(20_000_000));
    }

    @Test
    void aCollectionThatIsRenamedWithoutPauseIsStillCopied() {
        Data.load(create("name0", ""), 3 * COUNT, Data::randomId, 1);
        AtomicInteger name = new AtomicInteger();
        Truth.assertExact(
                node,
                store,
                Data.during(_ -> rename("name" + name.get(), "name" + name.incrementAndGet()), () -> copy(20_000_000)));
    }

    @Test
    void queryableEncryptionIsRefusedByName() {
        db.runCommand(new Document("create", "secrets")
                .append(
                        "encryptedFields",
                        new Document(
                                "fields",
                                List.of(new Document("path", "pin")
                                        .append("bsonType", "string")
                                        .append("keyId", UUID.randomUUID())))));
        assertThatThrownBy(() -> copy(0))
                .isInstanceOf(Failure.class)
                .hasMessageContainingAll("kinds.secrets", "Queryable Encryption");
        assertThat(store.list("")).noneMatch(object -> object.key().contains("/slots/"));
    }

    /** Upper and lower case alternate, so the collation's order is not the order of the bytes. */
    private static Object cased(int i) {
        return (i % 2 == 0 ? "k" : "K") + "%08d".formatted(i);
    }

    private Base copy(long bytesPerSecond) {
        return rig.copy(node, store, UUID.randomUUID().toString(), bytesPerSecond);
    }

    private MongoCollection<Document> create(String name, String options) {
        db.runCommand(Document.parse("{create: '" + name + "', " + options + "}"));
        return db.getCollection(name);
    }

    private void rename(String from, String to) {
        db.getCollection(from)
                .renameCollection(new MongoNamespace(db.getName(), to), new RenameCollectionOptions().dropTarget(true));
    }

    private record Kind(MongoCollection<Document> collection, IntFunction<Object> ids) {}
}
