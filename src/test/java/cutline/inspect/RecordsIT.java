package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.ClusterAt;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code get}, {@code history}, {@code export} and {@code verify}, as a user runs them. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecordsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String HEX = "65a1f0c2e4b0a1b2c3d4e5f6";
    private static final int SCANS = 5_000;
    private static Sandbox sandbox;
    private static MongoClient client;
    private static String backup;
    private static ClusterTime packed;
    private static ClusterTime deleted;
    private static ClusterTime idShared;
    private static ClusterTime end;

    @BeforeAll
    static void makeSomeHistory() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .mongodArguments(
                        "--setParameter=orphanCleanupDelaySecs=3600",
                        "--setParameter=reshardingMinimumOperationDurationMillis=0",
                        "--setParameter=reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
        client = sandbox.cluster().client();
        run("""
            admin {enableSharding: 'a', primaryShard: 'shard0'}
            admin {shardCollection: 'a.parcels', key: {depot: 1}}
            admin {split: 'a.parcels', middle: {depot: 50}}
            a {insert: 'parcels', documents: [{_id: 7, depot: 70, state: 'new', weight: {$numberLong: '3'}}]}
            a {insert: 'ids', documents: [{_id: 'HEX'}, {_id: {$oid: 'HEX'}}, {_id: '42'}, {_id: {city: 'Leith'}}]}
            a {create: 'ring', capped: true, size: 10000}
            a {insert: 'ring', documents: [{_id: 3}, {_id: 1}, {_id: 2}]}
            a {create: 'odd name/é+%', collation: {locale: 'fr'}}
            a {createIndexes: 'odd name/é+%', indexes: [{key: {n: 1}, name: 'n', unique: true, collation: {locale: 'simple'}}]}
            a {create: 'heat', timeseries: {timeField: 't', metaField: 'truck'}}
            a {createIndexes: 'heat', indexes: [{key: {'truck.fleet': 1, celsius: -1}, name: 'c'}]}
            a {createIndexes: 'heat', indexes: [{key: {at: '2dsphere'}, name: 'g'}, {key: {'truck.home': '2dsphere'}, name: 'h'}]}
            a {insert: 'heat', documents: [{t: {$date: '2024-01-01T00:00:00Z'}, truck: {fleet: 1}, celsius: 4}]}
            a {create: 'open', viewOn: 'parcels', pipeline: [{$match: {state: 'new'}}]}
            admin {shardCollection: 'a.scans', key: {_id: 'hashed'}}
            a {insert: 'scans', documents: [{_id: {$maxKey: 1}}, {_id: {$minKey: 1}}, {_id: 'text'}]}
            """);
        collection("scans")
                .insertMany(IntStream.range(0, SCANS)
                        .mapToObj(n -> new Document("_id", n).append("note", "x".repeat(200)))
                        .toList());
        sandbox.init();
        backup = sandbox.cli().json("backup").getString("id");
        run("""
            a {update: 'parcels', updates: [{q: {_id: 7}, u: {$set: {state: 'packed'}}}]}
            admin {moveChunk: 'a.parcels', find: {depot: 70}, to: 'shard1'}
            """);
        packed = now();
        run("a {delete: 'parcels', deletes: [{q: {_id: 7, depot: 70}, limit: 1}]}");
        deleted = now();
        run("""
            a {insert: 'parcels', documents: [{_id: 7, depot: 71}, {_id: 8, depot: 1}, {_id: 8, depot: 99}]}
            """);
        idShared = now();
        run("""
            admin {renameCollection: 'a.parcels', to: 'a.archive'}
            a {delete: 'archive', deletes: [{q: {_id: 8, depot: 1}, limit: 1}]}
            a {insert: 'ring', documents: [{_id: 0}]}
            a {insert: 'moved', documents: [{_id: 1, n: 1}]}
            admin {moveCollection: 'a.moved', toShard: 'shard1'}
            a {update: 'moved', updates: [{q: {_id: 1}, u: {$inc: {n: 1}}}]}
            a {drop: 'moved'}
            """);
        end = now();
        sandbox.awaitRestorable(end);
    }

    @Test
    @Order(1)
    void getGivesTheOwnersVersionAndNeverAnOrphan() {
        Cli.Result found = cutline("get", "a.parcels", "--id", "7", "--time", packed.toString(), "--json")
                .succeeded();
        assertThat(BsonDocument.parse(found.out()))
                .isEqualTo(BsonDocument.parse("{_id: 7, depot: 70, state: 'packed', weight: NumberLong(3)}"));
        assertThat(cutline("get", "a.parcels", "--id", "7", "--time", deleted.toString())
                        .status())
                .isEqualTo(4);
        assertThat(cutline("get", "a.parcels", "--id", "7").err()).contains("no collection a.parcels");
        assertThat(cutline("get", "a.archive", "--id", "7.0").succeeded().out()).contains("\"depot\": 71");
        assertThat(cutline("get", "a.archive", "--id", "7", "--time", "2020-01-01T00:00:00Z")
                        .status())
                .isEqualTo(3);
    }

    @Test
    @Order(1)
    void idsAreTakenAsTypedAndDoubtIsSpelledOut() {
        assertThat(cutline("get", "a.ids", "--id", HEX).err()).contains("ambiguous", "{\"$oid\": \"" + HEX);
        assertThat(cutline("get", "a.ids", "--id", "ObjectId('" + HEX + "')")
                        .succeeded()
                        .out())
                .contains("$oid");
        assertThat(cutline("get", "a.ids", "--id", "42").err()).contains("did you mean --id '\"42\"'");
        assertThat(cutline("get", "a.ids", "--id", "{city: 'Leith'}")
                        .succeeded()
                        .out())
                .contains("Leith");
        assertThat(cutline("get", "a.open", "--id", "7").err()).contains("is a view");
        String last = versions("a.archive", "8").getFirst().getString("time");
        assertThat(cutline("get", "a.archive", "--id", "8", "--time", last).err())
                .contains("--shard");
        assertThat(cutline("get", "a.archive", "--id", "8", "--time", last, "--shard", "shard1")
                        .succeeded()
                        .out())
                .contains("99");
    }

    @Test
    @Order(1)
    void historyShowsWritesAndRenamesButNotMigrations() {
        List<Document> versions = versions("a.parcels", "7");
        assertThat(versions)
                .extracting(each -> each.getString("change"))
                .containsExactly("found", "updated", "deleted", "inserted", "deleted");
        assertThat(versions.get(1).getList("fields", Document.class))
                .containsExactly(Document.parse("{path: 'state', before: 'new', after: 'packed'}"));
        for (Document version : versions) {
            Cli.Result then = cutline("get", "a.parcels", "--id", "7", "--time", version.getString("time"), "--json");
            assertThat(then.status() == 4 ? null : then.json()).isEqualTo(version.get("document"));
        }
        assertThat(cutline("history", "a.parcels", "--id", "7").succeeded().out())
                .contains("state: \"new\" -> \"packed\"");
        assertThat(versions("a.moved", "1"))
                .extracting(each -> each.getString("change"))
                .containsExactly("inserted", "updated", "deleted");
        assertThat(cutline("history", "a.parcels", "--id", "9").status()).isEqualTo(4);
        assertThat(cutline("history", "a.parcels", "--id", "7", "--since", end.toString())
                        .err())
                .contains("in that range")
                .doesNotContain("at any time");
    }

    @Test
    @Order(1)
    void mongorestoreLoadsAnExport() throws IOException {
        Path dump = LAB.newFolder().resolve("dump");
        Document export = sandbox.cli().json("export", "--time", end.toString(), "--out", dump.toString());
        assertThat(export.getInteger("views")).isOne();
        assertThat(cutline("export", "--out", dump.toString()).status()).isEqualTo(3);
        assertThat(cutline("export", "--only", "a.nothing", "--out", dump + "2").status())
                .isEqualTo(3);
        LocalCluster target = LAB.cluster(ClusterSpec.replicaSet().members(1));
        assertThat(loadAsTheManualSays(target, dump).err()).contains(" 0 document(s) failed");
        List<String> names = client.getDatabase("a").listCollectionNames().into(new ArrayList<>());
        assertThat(target.client().getDatabase("a").listCollectionNames()).containsExactlyInAnyOrderElementsOf(names);
        for (String name :
                names.stream().filter(each -> !each.equals("system.views")).toList()) {
            assertThat(contents(target.client(), name)).as(name).isEqualTo(contents(client, name));
        }
    }

    @Test
    @Order(1)
    void anIdOnTwoShardsCostsALoadOnlyOneOfItsDocuments() throws IOException {
        Path dump = LAB.newFolder().resolve("dump");
        sandbox.cli().json("export", "--time", idShared.toString(), "--only", "a.parcels", "--out", dump.toString());
        LocalCluster target = LAB.cluster(ClusterSpec.replicaSet().members(1));

        assertThat(loadAsTheManualSays(target, dump).err()).contains(" 1 document(s) failed");

        MongoCollection<Document> parcels = target.client().getDatabase("a").getCollection("parcels");
        assertThat(parcels.distinct("_id", Integer.class)).containsExactlyInAnyOrder(7, 8);
        assertThat(parcels.listIndexes()).hasSize(2);
    }

    @Test
    @Order(2)
    void verifyFindsTheStoreSoundAndEqualToTheCluster() {
        Document live = sandbox.cli().json("verify").get("live", Document.class);
        assertThat(live.getInteger("documents")).isGreaterThan(SCANS);
        assertThat(live.getList("skipped", String.class)).isEmpty();
        assertThat(sandbox.cli().json("verify", backup, "--store-only").getInteger("documents"))
                .isGreaterThan(SCANS);
        assertThat(cutline("verify", "no-such-backup").status()).isEqualTo(3);
        try (ObjectStore opened = open()) {
            assertThat(compare(new Archive(opened)))
                    .isEqualTo(new LiveComparison.Result(live.getInteger("documents"), List.of(), List.of(), true));
        }
    }

    /** The comparison is given a store with one forged slice, as a fault in the decoder would leave it. */
    @Test
    @Order(3)
    void theComparisonNoticesSoundObjectsWithTheWrongContent() {
        try (ObjectStore opened = open()) {
            Archive copy = Await.value(
                    "a log with unmerged slices",
                    () -> Optional.of(new Archive(opened))
                            .filter(RecordsIT::endsInUnmergedSlices)
                            .map(_ -> copyOf(opened))
                            .filter(RecordsIT::endsInUnmergedSlices));
            GroupView shard = copy.view().groupsAt(end).stream()
                    .filter(group -> group.group().shard().equals("shard0"))
                    .findAny()
                    .orElseThrow();
            UUID ids = ClusterAt.of(copy.view(), end)
                    .collection("a", "ids")
                    .orElseThrow()
                    .uuid();
            byte[] forged = RawDocument.of(BsonDocument.parse("{_id: '42', forged: true}"))
                    .copy();
            ChainWriter<LogState, RunRef> log =
                    copy.log(shard.group().id()).takeOver(shard.logTail().token() + 1, "forger");
            RunRef run = log.put(RunWriter.write(
                    List.of(new Version(Key.of(ids, SortKey.ofId(forged)), end, 0, Version.Kind.REPLACE, forged))));
            log.commit(log.state(), List.of(run), List.of(run.object()));
            assertThat(compare(copy).differences())
                    .singleElement()
                    .asString()
                    .contains("a.ids differs", "other content");
        }
    }

    @Test
    @Order(4)
    void withTheClusterGoneDamageIsNamedAndNeverRead() {
        sandbox.destroyCluster();
        LocalStore store = sandbox.store();
        String[] from = {"--from=" + store.url(), "--endpoint=" + store.endpoint()};
        assertThat(LAB.cli().json("get", "a.scans", "--id", "text", from[0], from[1]))
                .isEqualTo(new Document("_id", "text"));
        assertThat(LAB.cli().json("verify", from[0], from[1]).getString("state"))
                .isEqualTo("done");
        String object;
        try (ObjectStore opened = open()) {
            GroupView shard = new Archive(opened).view().groupsAt(packed).getLast();
            object = shard.sourcesAt(packed).base().all().getLast().object();
            byte[] bytes = opened.require(object);
            bytes[bytes.length / 3] ^= 1;
            opened.delete(object);
            opened.create(object, bytes);
        }
        Cli.Result verify = LAB.cli().run("verify", from[0], from[1], "--json");
        assertThat(verify.status()).isOne();
        Document damage = verify.json().getList("damaged", Document.class).getFirst();
        assertThat(damage.getString("object")).isEqualTo(object);
        assertThat(Sandbox.time(damage.getList("times", Document.class).getFirst(), "from"))
                .isLessThan(packed);
        Path dump = LAB.newFolder().resolve("dump");
        assertThat(LAB.cli()
                        .run("export", "--time", packed.toString(), "--out", dump.toString(), from[0], from[1])
                        .err())
                .contains(object);
        assertThat(dump).isEmptyDirectory();
    }

    private static Cli.Result loadAsTheManualSays(LocalCluster target, Path dump) throws IOException {
        String line = Files.readAllLines(Path.of("docs/records.md")).stream()
                .filter(each -> each.startsWith("$ mongorestore "))
                .findFirst()
                .orElseThrow();
        List<String> arguments = new ArrayList<>(List.of("--uri", target.uri(), "--dir", dump.toString()));
        arguments.addAll(List.of(line.replaceAll("^.* --uri \\S+ | dump$", "").split(" ", -1)));
        return Cli.of(Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongorestore"), Map.of(), LAB.newFolder())
                .run(arguments.toArray(String[]::new))
                .succeeded();
    }

    /** In pieces so small that the collection of scans takes several. */
    private static LiveComparison.Result compare(Archive archive) {
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
            return new LiveComparison(archive, cluster.config(), new SystemClock(), 100_000).run(_ -> {});
        }
    }

    /** A reader looks at no slice for a time that the layers reach, and so would miss one that is forged with an old time. */
    private static boolean endsInUnmergedSlices(Archive archive) {
        ArchiveView view = archive.view();
        ClusterTime newest = view.window().spans().getLast().to();
        return view.groupsAt(newest).stream()
                .allMatch(group -> newest.isAfter(group.layers().reached()));
    }

    private static Archive copyOf(ObjectStore store) {
        MemoryStore copy = new MemoryStore();
        sandbox.agents().forEach(Child::pause);
        store.list("").forEach(object -> copy.putIfAbsent(object.key(), store.require(object.key())));
        sandbox.agents().forEach(Child::resume);
        return new Archive(copy);
    }

    private static ObjectStore open() {
        return Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()));
    }

    /** Indexes, and documents in order where that is defined. */
    private static List<Object> contents(MongoClient from, String name) {
        MongoCollection<BsonDocument> collection = from.getDatabase("a").getCollection(name, BsonDocument.class);
        List<String> documents = collection.find().map(BsonDocument::toJson).into(new ArrayList<>());
        Set<BsonDocument> indexes = name.equals("open")
                ? Set.of()
                : collection
                        .listIndexes(BsonDocument.class)
                        .map(RecordsIT::howeverAskedFor)
                        .into(new HashSet<>());
        return List.of(
                indexes,
                name.equals("ring") ? documents : documents.stream().sorted().toList());
    }

    /** A bucket index records the request that made it, in which a load has to name the version. */
    private static BsonDocument howeverAskedFor(BsonDocument index) {
        index.getDocument("originalSpec", new BsonDocument()).remove("2dsphereIndexVersion");
        return index;
    }

    private static List<Document> versions(String namespace, String id) {
        return sandbox.cli().json("history", namespace, "--id", id).getList("versions", Document.class);
    }

    private static Cli.Result cutline(String... arguments) {
        return sandbox.cli().run(arguments);
    }

    private static MongoCollection<Document> collection(String name) {
        return client.getDatabase("a").getCollection(name);
    }

    private static ClusterTime now() {
        return ClusterTime.of(new Judge(client).time());
    }

    private static void run(String lines) {
        lines.replace("HEX", HEX).lines().forEach(line -> {
            int space = line.indexOf(' ');
            Document reply =
                    client.getDatabase(line.substring(0, space)).runCommand(BsonDocument.parse(line.substring(space)));
            assertThat(reply).as(line).doesNotContainKey("writeErrors");
        });
    }
}
