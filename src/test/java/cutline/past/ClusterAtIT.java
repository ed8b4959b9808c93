package cutline.past;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import com.mongodb.MongoServerException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Group;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Records;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.RowCopies;
import cutline.control.Silence;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.ReplicaSet;
import cutline.restore.deferred.Deferral;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.deferred.LackingIndexes;
import cutline.run.KeyRange;
import cutline.store.MemoryStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The cluster at a logged time equals what a router shows, through migrations and inside every kind of sharded DDL. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterAtIT {
    private static final int PARCELS = 100;
    private static final int MOST_INSERTS = 200;
    private static final int DUPLICATE_KEY = 11000;

    private final Map<Group, Recording> recordings = new LinkedHashMap<>();
    private final SoftAssertions softly = new SoftAssertions();
    private LocalCluster cluster;
    private MongoClient router;

    String version() {
        return "8.0.23";
    }

    /** On 8.3 the config group is the second shard. */
    @BeforeAll
    void start(@TempDir Path folder) {
        ClusterSpec spec = version().startsWith("8.3") ? ClusterSpec.sharded(1).configShard() : ClusterSpec.sharded(2);
        cluster = LocalCluster.start(
                spec.members(1)
                        .cacheMb(1024)
                        .version(version())
                        .mongodArguments(
                                "--setParameter=orphanCleanupDelaySecs=0",
                                "--setParameter=reshardingMinimumOperationDurationMillis=0",
                                "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"),
                folder);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @BeforeEach
    void record() {
        router = cluster.client();
        router.getDatabase("a").drop();
        router.getDatabase("b").drop();
        for (ReplicaSet set : cluster.groups()) {
            Group.Role role = set.equals(cluster.config()) ? Group.Role.CONFIG : Group.Role.SHARD;
            recordings.put(
                    new Group(set.name(), set.name(), set.name(), role),
                    new Recording(set.primary().client()));
        }
        run("admin {enableSharding: 'a', primaryShard: 'shard0'}");
        run("admin {enableSharding: 'b', primaryShard: 'shard0'}");
    }

    @AfterEach
    void report() {
        softly.assertAll();
    }

    @Test
    void migrationsUnderTransactionsAndShardKeyUpdates() {
        spread("ranged");
        run("admin {shardCollection: 'a.hashed', key: {n: 'hashed', _id: 1}}");
        fill("hashed");
        ClusterTime start = catchUp().getLast();
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Integer> writer = CompletableFuture.supplyAsync(() -> writeUntil(done));
        for (String to : List.of("shard0", "OTHER", "shard0", "OTHER")) {
            migrate("admin {moveChunk: 'a.ranged', find: {n: 99}, to: '" + to + "', _waitForDelete: true}");
            migrate("admin {moveChunk: 'a.hashed', find: {n: 1, _id: 1}, to: '" + to + "', _waitForDelete: true}");
        }
        done.set(true);
        assertThat(writer.join()).isPositive();
        List<ClusterTime> times =
                new ArrayList<>(catchUp().stream().filter(start::isBefore).toList());
        Collections.shuffle(times, new Random(3));
        int withOrphans = 0;
        for (ClusterTime time : times.stream().limit(400).toList()) {
            ClusterAt then = at(time);
            for (CollectionAt collection : then.collections()) {
                assertThat(Picture.documents(then, collection))
                        .as("%s at %s", collection.name(), time)
                        .isEqualTo(Picture.documents(router, "a", collection.name(), time));
                withOrphans += hasOrphans(then, collection) ? 1 : 0;
            }
        }
        assertThat(withOrphans).isPositive();
    }

    /** The server may abort a migration under transactions. The times inside that one are compared too. */
    private void migrate(String command) {
        Await.until("a migration that commits", () -> {
            run(command);
            return true;
        });
    }

    @Test
    void aPreparedTransactionOfSeveralEntriesAppearsOnBothShardsAtOnce() {
        spread("p");
        MongoCollection<Document> parcels = router.getDatabase("a").getCollection("p");
        ClusterTime start = catchUp().getLast();
        try (ClientSession session = router.startSession()) {
            session.withTransaction(() -> {
                for (int n : List.of(1, 2, 99)) {
                    parcels.insertOne(session, new Document("n", n).append("scan", new byte[9_000_000]));
                }
                return true;
            });
        }
        List<String> states = new ArrayList<>();
        for (ClusterTime time : catchUp().stream().filter(start::isBefore).toList()) {
            ClusterAt then = at(time);
            states.add(Picture.documents(then, then.collection("a", "p").orElseThrow()));
            assertThat(states.getLast()).as("at %s", time).isEqualTo(Picture.documents(router, "a", "p", time));
        }
        assertThat(states.stream().distinct()).hasSize(2);
    }

    /** A router refuses snapshots from before these commands, so the writer's acknowledgements are the reference. */
    @Test
    void noWriteIsLostOrDoubledWhileACollectionIsCopied() {
        spread("p");
        fill("q");
        checkWritesDuring("p", "admin {reshardCollection: 'a.p', key: {_id: 1}, numInitialChunks: 4}");
        checkWritesDuring("q", "admin {movePrimary: 'a', to: 'OTHER'}");
    }

    /** That includes the writes that make a collection of the same name again. */
    @Test
    void aWriteToWhatACommandRemovesIsThereAtItsOwnTime() {
        List.of("p", "q", "r", "s", "t", "u").forEach(this::spread);
        List.of("plain", "other", "third").forEach(this::fill);
        checkEachWriteDuring("admin {renameCollection: 'a.p', to: 'a.q', dropTarget: true}", "p", "q");
        checkEachWriteDuring("admin {renameCollection: 'a.plain', to: 'a.r', dropTarget: true}", "plain", "r");
        checkEachWriteDuring("a {aggregate: 'u', pipeline: [{$out: 'other'}], cursor: {}}", "other");
        checkEachWriteDuring("a {drop: 's'}", "s");
        checkEachWriteDuring("a {dropDatabase: 1}", "q", "u", "third");
    }

    @Test
    void aDatabaseKeepsItsRangesAndZonesUntilItsDropEnds() {
        List.of("p", "q").forEach(this::spread);
        run("admin {shardCollection: 'a.series', key: {n: 1}, timeseries: {timeField: 't', metaField: 'n'}}");
        run("admin {addShardToZone: 'shard0', zone: 'north'}");
        // A whole range, or the balancer would split it at some moment of its own.
        run("admin {updateZoneKeyRange: 'a.p', min: {n: {$minKey: 1}}, max: {n: 50}, zone: 'north'}");
        ClusterAt before = at(catchUp().getLast());
        run("a {dropDatabase: 1}");
        List<ClusterAt> during = catchUp().stream()
                .filter(before.time()::isBefore)
                .map(this::at)
                .takeWhile(then -> then.databases().equals(before.databases()))
                .toList();

        assertThat(during.getLast().collections()).allMatch(collection -> collection.heldSince() != null);
        assertThat(during).allSatisfy(then -> {
            assertThat(placements(then)).isEqualTo(placements(before));
            assertThat(then.lacksItsView(then.collection("a", "series").orElseThrow()))
                    .isFalse();
        });
    }

    @Test
    void andAllItsCollectionsAfterTwoCopiesDuringTheDrop() {
        List<ClusterTime> inside = timesInsideADrop();
        ClusterTime late = inside.getLast();
        List<ClusterTime> copies = inside.subList(inside.size() - 2, inside.size());

        ClusterAt then = withShardsHistories(
                late,
                (group, since) -> Optional.of(copies.reversed().stream()
                        .filter(copied -> !copied.isAfter(since))
                        .findFirst()
                        .map(copied -> recordings.get(group).holdingFromImage(copied, late, since))
                        .orElseGet(() -> recordings.get(group).holding(late, since))));

        assertThat(then.collections()).extracting(CollectionAt::name).containsExactly("p", "plain");
    }

    @Test
    void andBesideAShardThatJoinedDuringTheDrop() {
        ClusterTime late = timesInsideADrop().getLast();

        ClusterAt then = withShardsHistories(
                late,
                (group, since) -> Optional.of(recordings.get(group).holding(late, since))
                        .filter(_ -> group.shard().equals("shard0") || !since.isBefore(late)));

        assertThat(then.collections()).extracting(CollectionAt::name).containsExactly("p", "plain");
    }

    @Test
    void withoutTheStartOfTheDropAPartOfTheDatabaseIsKnownAsSuch() {
        List<ClusterAt> partial = timesInsideADrop().stream()
                .map(time -> new ClusterAt(
                        time,
                        List.copyOf(recordings.keySet()),
                        group -> recordings.get(group).at(time)))
                .filter(kept -> kept.soundCollections().size() == 1)
                .toList();

        assertThat(partial)
                .isNotEmpty()
                .allSatisfy(kept -> assertThat(kept.halfDropped()).containsExactly("a"));
    }

    private List<ClusterTime> timesInsideADrop() {
        run("admin {shardCollection: 'a.p', key: {n: 1}}");
        fill("plain");
        ClusterAt before = at(catchUp().getLast());
        run("a {dropDatabase: 1}");
        return catchUp().stream()
                .filter(before.time()::isBefore)
                .takeWhile(time -> at(time).databases().equals(before.databases()))
                .toList();
    }

    /** The config group has its whole history. */
    private ClusterAt withShardsHistories(ClusterTime time, BiFunction<Group, ClusterTime, Optional<GroupAt>> ofShard) {
        return new ClusterAt(time, List.copyOf(recordings.keySet()), shardsHistories(time, ofShard));
    }

    private GroupStates shardsHistories(ClusterTime time, BiFunction<Group, ClusterTime, Optional<GroupAt>> ofShard) {
        return new GroupStates() {
            @Override
            public GroupAt at(Group group) {
                return holding(group, ClusterTime.MAX).orElseThrow();
            }

            @Override
            public Optional<GroupAt> holding(Group group, ClusterTime since) {
                return group.leads()
                        ? Optional.of(recordings.get(group).holding(time, since))
                        : ofShard.apply(group, since);
            }
        };
    }

    /** A kept backup has a base of each group for its time, and no log. */
    @Test
    void andAllItsCollectionsEvenWithoutALog() {
        fill("p");
        run("a {createIndexes: 'p', indexes: [{key: {n: 1}, name: 'n_1'}]}");
        run("a {create: 'view', viewOn: 'p'}");
        List<ClusterTime> inside = timesInsideADrop();

        assertThat(at(inside.getLast()).collections()).hasSize(2).allMatch(each -> each.heldSince() != null);
        for (ClusterTime time : inside) {
            ClusterAt logged = at(time);
            ClusterAt kept = new ClusterAt(time, logged.groups(), keptAt(time));
            assertThat(kept.halfDropped()).isEmpty();
            assertThat(kept.collections()).extracting(CollectionAt::name).containsExactly("p", "plain");
            assertThat(Picture.of(kept)).isEqualTo(Picture.of(logged));
        }
    }

    private GroupStates keptAt(ClusterTime time) {
        GroupStates logged = shardsHistories(
                time, (group, since) -> Optional.of(recordings.get(group).holding(time, since)));
        Map<Group, Sources> bases = Maps.toMap(
                recordings.keySet(),
                group -> recordings
                        .get(group)
                        .keptBase(
                                time,
                                new UnfinishedDrops(
                                        () -> new GroupsAt(time, List.copyOf(recordings.keySet()), logged), group)));
        return new GroupStates() {
            @Override
            public GroupAt at(Group group) {
                return new GroupAt(recordings.get(group).reader(), requireNonNull(bases.get(group)));
            }

            @Override
            public Optional<GroupAt> holding(Group group, ClusterTime since) {
                return UnfinishedDrops.holding(recordings.get(group).reader(), requireNonNull(bases.get(group)), since);
            }
        };
    }

    @Test
    void aDeferredIndexFollowsItsCollectionIntoAnotherDatabase() {
        fill("p");
        ClusterAt before = at(catchUp().getLast());
        BsonDocument index = BsonDocument.parse("{v: 2, key: {n: 1}, name: 'n_1'}");
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        new DeferredIndexes(control)
                .begin(new Deferral(
                        "restore",
                        before.collection("a", "p").orElseThrow().uuid(),
                        new Name("a", "p"),
                        List.of(index),
                        before.time().previous()));
        MemoryStore store = new MemoryStore();
        RowCopies.ofDeferrals(store).copyFrom(control.table());
        softly.assertThat(LackingIndexes.at(before, store)
                        .of(before.collection("a", "p").orElseThrow()))
                .containsExactly(index);

        run("admin {renameCollection: 'a.p', to: 'b.p'}");

        ClusterAt after = at(catchUp().getLast());
        assertThat(LackingIndexes.at(after, store).of(after.collection("b", "p").orElseThrow()))
                .containsExactly(index);

        fill("p");
        run("admin {renameCollection: 'b.p', to: 'b.q'}");
        run("admin {movePrimary: 'b', to: 'OTHER'}");

        ClusterAt moved = at(catchUp().getLast());
        LackingIndexes lacking = LackingIndexes.at(moved, store);
        assertThat(lacking.of(moved.collection("b", "q").orElseThrow())).containsExactly(index);
        assertThat(lacking.of(moved.collection("a", "p").orElseThrow())).isEmpty();
    }

    private static List<List<?>> placements(ClusterAt then) {
        return then.collections().stream()
                .map(CollectionAt::sharding)
                .<List<?>>map(sharding -> List.of(sharding.key(), sharding.chunks(), sharding.zones()))
                .toList();
    }

    @Test
    void oneIdOnTwoShardsAndZones() {
        spread("p");
        router.getDatabase("a").getCollection("p").insertOne(new Document("_id", 1).append("n", 77));
        run("admin {addShardToZone: 'shard0', zone: 'north'}");
        run("admin {updateZoneKeyRange: 'a.p', min: {n: 0}, max: {n: 50}, zone: 'north'}");
        ClusterAt now = at(catchUp().getLast());
        CollectionAt collection = now.collection("a", "p").orElseThrow();
        assertThat(now.find(collection, List.of(new BsonInt32(1)))).hasSize(2);
        assertThat(collection.sharding().zones())
                .extracting(CollectionAt.Zone::name)
                .containsExactly("north");
        assertThat(now.shards()).contains(new ShardAt("shard0", List.of("north")));
        assertThat(now.databases()).contains(new DatabaseAt("a", "shard0"));
        assertThat(version()).startsWith(now.version());
    }

    @Test
    void dropsAndRenamesAreWholeOrAbsent() {
        List.of("p", "q", "r", "s", "t", "u").forEach(this::spread);
        List.of("plain", "other", "third").forEach(this::fill);
        run("a {create: 'view', viewOn: 'u', pipeline: []}");
        """
        a {drop: 'p'}
        admin {renameCollection: 'a.q', to: 'a.p'}
        admin {renameCollection: 'a.p', to: 'a.r', dropTarget: true}
        admin {renameCollection: 'a.plain', to: 'a.s', dropTarget: true}
        admin {renameCollection: 'a.t', to: 'a.other', dropTarget: true}
        admin {renameCollection: 'a.third', to: 'b.third'}
        admin {renameCollection: 'b.third', to: 'a.r', dropTarget: true}
        a {aggregate: 'u', pipeline: [{$out: 'out'}], cursor: {}}
        a {aggregate: 'u', pipeline: [{$limit: 5}, {$out: 'out'}], cursor: {}}
        a {createIndexes: 'u', indexes: [{key: {n: 1, x: 1}, name: 'nx', unique: true}]}
        a {dropIndexes: 'u', index: 'nx'}
        a {collMod: 'u', validator: {n: {$gt: 5}}}
        admin {movePrimary: 'a', to: 'OTHER'}
        a {dropDatabase: 1}
        """.lines().forEach(this::checkWholeOrAbsent);
    }

    @Test
    void changesOfShardKeyAreWholeOrAbsent() {
        spread("p");
        fill("q");
        run("a {createIndexes: 'p', indexes: [{key: {n: 1, x: 1}, name: 'nx'}]}");
        run("a {create: 'heat', timeseries: {timeField: 't', metaField: 'n'}}");
        run("admin {shardCollection: 'a.heat', key: {n: 1, t: 1}}");
        router.getDatabase("a")
                .getCollection("heat")
                .insertMany(IntStream.range(0, PARCELS)
                        .mapToObj(n -> new Document("t", new BsonDateTime(n * 1_000L)).append("n", n % 10))
                        .toList());
        """
        admin {shardCollection: 'a.q', key: {_id: 1}}
        admin {shardCollection: 'a.new', key: {n: 1}}
        admin {shardCollection: 'a.hashed', key: {n: 'hashed'}}
        admin {shardCollection: 'a.series', key: {n: 1}, timeseries: {timeField: 't', metaField: 'n'}}
        admin {refineCollectionShardKey: 'a.p', key: {n: 1, x: 1}}
        admin {reshardCollection: 'a.p', key: {_id: 1}, numInitialChunks: 4}
        admin {split: 'a.system.buckets.heat', middle: {meta: 5, 'control.min.t': {$minKey: 1}}}
        admin {moveChunk: 'a.system.buckets.heat', find: {meta: 7, 'control.min.t': {$minKey: 1}}, to: 'OTHER'}
        a {drop: 'heat'}
        """.lines().forEach(this::checkWholeOrAbsent);
    }

    @Test
    void movedCollectionsAreWholeOrAbsent() {
        assumeFalse(version().startsWith("7"), "7.0 cannot move a collection");
        spread("p");
        fill("q");
        """
        admin {unshardCollection: 'a.p', toShard: 'OTHER'}
        admin {moveCollection: 'a.q', toShard: 'OTHER'}
        a {convertToCapped: 'q', size: 100000}
        admin {renameCollection: 'a.p', to: 'b.p'}
        b {drop: 'p'}
        """.lines().forEach(this::checkWholeOrAbsent);
    }

    /** Every time logged during the command shows the state before it or after it, and never goes back. */
    private void checkWholeOrAbsent(String command) {
        Map<String, String> before = Picture.of(router);
        ClusterTime start = catchUp().getLast();
        run(command);
        Map<String, String> after = Picture.of(router);
        List<Map<String, String>> states = new ArrayList<>();
        for (ClusterTime time :
                catchUp().stream().filter(time -> !time.isBefore(start)).toList()) {
            Map<String, String> state = pictureAt(time);
            if (states.isEmpty() || !states.getLast().equals(state)) {
                states.add(state);
            }
        }
        softly.assertThat(states)
                .as(command)
                .isEqualTo(before.equals(after) ? List.of(before) : List.of(before, after));
    }

    private void checkWritesDuring(String name, String command) {
        ClusterTime start = catchUp().getLast();
        CompletableFuture<Void> running = CompletableFuture.runAsync(() -> run(command));
        List<ClusterTime> acknowledged = new ArrayList<>();
        try (ClientSession session = router.startSession()) {
            while (!running.isDone()) {
                try {
                    router.getDatabase("a")
                            .getCollection(name)
                            .insertOne(session, new Document("n", acknowledged.size()));
                    acknowledged.add(ClusterTime.of(session.getOperationTime()));
                } catch (MongoException e) {
                    assertThat(e).hasMessageContaining("movePrimary");
                }
            }
        }
        running.join();
        assertThat(acknowledged).isNotEmpty();
        for (ClusterTime time : catchUp().stream().filter(start::isBefore).toList()) {
            ClusterAt then = at(time);
            CollectionAt collection = then.collection("a", name).orElseThrow();
            long held = collection.parts().stream()
                    .mapToLong(part -> then.documents(collection, part).toList().size())
                    .sum();
            long due = PARCELS
                    + 1
                    + acknowledged.stream().filter(each -> !each.isAfter(time)).count();
            assertThat(held).as("%s at %s", command, time).isBetween(due, due + 1); // One insert may be under way.
        }
    }

    private record Insert(String collection, BsonValue id, ClusterTime acknowledged) {}

    private void checkEachWriteDuring(String command, String... names) {
        ClusterTime start = catchUp().getLast();
        CompletableFuture<Void> running = CompletableFuture.runAsync(() -> run(command), Thread::startVirtualThread);
        List<Supplier<List<Insert>>> writers = new ArrayList<>();
        for (String name : names) {
            writers.add(() -> insertUntil(running, name, 1));
            writers.add(() -> insertUntil(running, name, 99));
        }
        List<Insert> missing = new ArrayList<>();
        Parallel.map(writers.size(), writers, Supplier::get).forEach(missing::addAll);
        running.join();
        // A reply's time only bounds that of its write.
        for (ClusterTime time : catchUp().stream().filter(start::isBefore).toList()) {
            ClusterAt then = at(time);
            for (String name : names) {
                Set<BsonValue> ids = then.collection("a", name).stream()
                        .flatMap(collection -> collection.parts().stream()
                                .flatMap(part -> then.documents(collection, part).toList().stream()))
                        .map(document ->
                                RawDocument.of(document.bytes()).decode().get("_id"))
                        .collect(Collectors.toSet());
                missing.removeIf(insert -> insert.collection().equals(name)
                        && !time.isAfter(insert.acknowledged())
                        && ids.contains(insert.id()));
            }
        }
        softly.assertThat(missing).as(command).isEmpty();
    }

    private List<Insert> insertUntil(CompletableFuture<Void> running, String name, int key) {
        List<Insert> inserts = new ArrayList<>();
        try (ClientSession session = router.startSession()) {
            while (!running.isDone() && inserts.size() < MOST_INSERTS) {
                BsonValue id = router.getDatabase("a")
                        .getCollection(name)
                        .insertOne(session, new Document("n", key))
                        .getInsertedId();
                inserts.add(new Insert(name, id, ClusterTime.of(session.getOperationTime())));
            }
        } catch (MongoServerException refused) {
            // The server may refuse a write to what it is dropping. Only acknowledged ones are due.
        }
        return inserts;
    }

    private Map<String, String> pictureAt(ClusterTime time) {
        try {
            requireSameFromOutline(at(time));
            return Picture.of(at(time));
        } catch (Failure failure) {
            return Map.of("failure", failure.getMessage());
        }
    }

    private void requireSameFromOutline(ClusterAt whole) {
        CatalogSummary outline = Records.fromBytes(Records.toBytes(CatalogSummary.of(whole)), CatalogSummary.class);
        GroupStates leaderOnly = states(whole.time(), group -> {
            assertThat(group.leads()).as("reads %s", group).isTrue();
            return recordings.get(group);
        });
        ClusterAt outlined = new ClusterAt(whole.time(), outline.groups(), leaderOnly, outline);
        assertThat(outlined.collections()).isEqualTo(whole.collections());
        assertThat(outlined.databases()).isEqualTo(whole.databases());
        assertThat(outlined.views()).isEqualTo(whole.views());
    }

    private int writeUntil(AtomicBoolean done) {
        Random random = new Random(4);
        MongoCollection<Document> ranged = router.getDatabase("a").getCollection("ranged");
        MongoCollection<Document> hashed = router.getDatabase("a").getCollection("hashed");
        int committed = 0;
        while (!done.get()) {
            try (ClientSession session = router.startSession()) {
                session.startTransaction();
                Document parcel = ranged.find(session, Filters.eq(random.nextInt(PARCELS)))
                        .first();
                ranged.updateOne(session, parcel, Updates.set("n", random.nextInt(PARCELS)));
                hashed.updateMany(session, Filters.mod("_id", 20, random.nextInt(20)), Updates.inc("scans", 1));
                session.commitTransaction();
                committed++;
            } catch (MongoException e) { // A shard-key update is refused if it meets its own orphan.
                assertThat(e)
                        .matches(_ -> e.getCode() == DUPLICATE_KEY
                                || e.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL));
            }
        }
        return committed;
    }

    private static boolean hasOrphans(ClusterAt then, CollectionAt collection) {
        int held = then.groups().stream()
                .mapToInt(group -> then.group(group.shard())
                        .documents(KeyRange.of(collection.uuid()))
                        .toList()
                        .size())
                .sum();
        return !Picture.documents(then, collection).startsWith(held + " ");
    }

    private void spread(String name) {
        run("admin {shardCollection: 'a." + name + "', key: {n: 1}}");
        run("admin {split: 'a." + name + "', middle: {n: 50}}");
        run("admin {moveChunk: 'a." + name + "', find: {n: 50}, to: 'OTHER', _waitForDelete: true}");
        fill(name);
    }

    private void fill(String name) {
        MongoCollection<Document> collection = router.getDatabase("a").getCollection(name);
        collection.insertMany(IntStream.range(0, PARCELS)
                .mapToObj(n -> new Document("_id", n).append("n", n).append("of", name))
                .toList());
        collection.insertOne(new Document("_id", "no shard key"));
    }

    private void run(String line) {
        int space = line.indexOf(' ');
        String command = line.substring(space).replace("OTHER", cluster.shards().size() == 1 ? "config" : "shard1");
        router.getDatabase(line.substring(0, space)).runCommand(BsonDocument.parse(command));
    }

    /** Every time logged so far that all groups have passed, in order. */
    private List<ClusterTime> catchUp() {
        recordings.values().forEach(group -> recordings.values().forEach(group::hearFrom));
        recordings.values().forEach(Recording::catchUp);
        ClusterTime first = recordings.values().stream()
                .map(group -> group.times().getFirst())
                .reduce(ClusterTime::max)
                .orElseThrow();
        ClusterTime last = recordings.values().stream()
                .map(Recording::settled)
                .reduce(ClusterTime::min)
                .orElseThrow();
        return recordings.values().stream()
                .flatMap(group -> group.times().stream())
                .filter(time -> !time.isBefore(first) && !time.isAfter(last))
                .distinct()
                .sorted()
                .toList();
    }

    private ClusterAt at(ClusterTime time) {
        return new ClusterAt(time, List.copyOf(recordings.keySet()), states(time, recordings::get));
    }

    private static GroupStates states(ClusterTime time, Function<Group, Recording> recordingOf) {
        return new GroupStates() {
            @Override
            public GroupAt at(Group group) {
                return recordingOf.apply(group).at(time);
            }

            @Override
            public Optional<GroupAt> holding(Group group, ClusterTime since) {
                return Optional.of(recordingOf.apply(group).holding(time, since));
            }
        };
    }
}
