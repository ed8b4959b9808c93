package cutline.open;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.kit.Opened;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.Document;

/** A store of two shards with all that {@code open} must cope with, and what a router gave at one of its times. */
final class StoredShop {
    static final int ORDERS = 3000;
    /** The second shard has the tenants from here on. */
    static final int SPLIT = 5;

    private static final int TENANTS = 10;
    private static final List<String> NAMES = List.of("orders", "busy", "busiest", "sessions", "heat", "log", "badges");

    final Sandbox sandbox;
    final Cli alone;
    final ClusterTime time;

    private final String mongod;
    private final MongoDatabase shop;
    private final Map<String, List<BsonDocument>> routerGave = new HashMap<>();

    StoredShop(Lab lab, String version) {
        sandbox = lab.sandbox(ClusterSpec.sharded(2)
                .members(1)
                .version(version)
                .mongodArguments("--setParameter", "ttlMonitorEnabled=false"));
        alone = sandbox.cli()
                .with("CUTLINE_CLUSTER", "")
                .with("AWS_ENDPOINT_URL", sandbox.store().endpoint());
        mongod = Checkout.mongoProgram(version, "mongod").toString();
        shop = sandbox.cluster().client().getDatabase("shop");
        sandbox.init();
        fill();
        addClashes();
        sandbox.cli().json("backup");

        MongoCollection<Document> orders = shop.getCollection("orders");
        orders.updateMany(new Document("tenant", SPLIT), Document.parse("{$push: {tags: 'late'}}"));
        time = ClusterTime.of(new Judge(sandbox.cluster().client()).time());
        orders.deleteOne(new Document("_id", 0));
        NAMES.forEach(name -> routerGave.put(name, read(sandbox.cluster().client(), name, "{}")));
        routerGave.put("twins", read(sandbox.cluster().client(), "twins", "{}"));
        sandbox.cli().json("forget", "shop.orders", "--id", "0", "--yes");
        orders.updateMany(new Document(), Document.parse("{$set: {tags: 'ruined'}}"));
        sandbox.awaitRestorable(time);
    }

    String[] command(Path dir, String... options) {
        String[] usual = {
            "open",
            "--from",
            sandbox.store().url(),
            "--endpoint",
            sandbox.store().endpoint(),
            "--time",
            time.toString(),
            "--dir",
            dir.toString(),
            "--mongod",
            mongod
        };
        return ObjectArrays.concat(usual, options, String.class);
    }

    Opened open(Path dir, String... options) {
        return Opened.start(alone, command(dir, options));
    }

    List<BsonDocument> routerGave(String name) {
        return Objects.requireNonNull(routerGave.get(name));
    }

    /** For an opening of the whole database. */
    void assertAllIsServed(Opened opened) {
        MongoClient client = opened.client();
        NAMES.forEach(name ->
                assertThat(read(client, name, "{}")).as(name).isNotEmpty().isEqualTo(routerGave(name)));

        MongoDatabase served = client.getDatabase("shop");
        String explain = "{explain: {find: 'orders', filter: {tags: 'late'}}, verbosity: 'queryPlanner'}";
        assertThat(served.runCommand(Document.parse(explain)).toJson())
                .contains("IXSCAN", "\"multiKeyPaths\": {\"tags\": [\"tags\"]}");
        assertThat(read(client, "orders", "{tags: 'late'}")).hasSize(ORDERS / TENANTS);
        assertThat(index(served, "sessions", "at_1").get("expireAfterSeconds")).hasToString("1");
        assertThat(index(served, "orders", "tenant_1_number_1")).containsEntry("unique", true);
        assertThat(index(served, "badges", "code_1")).doesNotContainKey("unique");
        assertThat(index(served, "badges", "tenant_1_code_1")).containsEntry("unique", true);
        assertThat(read(client, "badges", "{$text: {$search: 'gold'}}")).hasSize(2);

        assertToolsWork(opened.client());
        assertShowsOnlyThePresent(opened.client());

        assertThat(withTwins(opened, "{}")).containsExactlyInAnyOrderElementsOf(routerGave("twins"));
        assertThat(opened.answer().getList("remarks", String.class))
                .satisfiesExactlyInAnyOrder(
                        remark -> assertThat(remark).contains("one _id in shop.twins", "cutline_twins.shop.twins."),
                        remark -> assertThat(remark).contains("index map of shop.badges is left out"),
                        remark -> assertThat(remark).contains("unique index code_1 of shop.badges"));
    }

    /** What mongosh, Compass and an application's settings ask for. */
    private static void assertToolsWork(MongoClient client) {
        assertThat(client.listDatabaseNames()).contains("shop");
        for (String command : List.of(
                "{dbStats: 1}",
                "{collStats: 'orders'}",
                "{aggregate: 'heat', pipeline: [{$collStats: {storageStats: {}}}], cursor: {}}",
                "{aggregate: 'orders', pipeline: [{$sample: {size: 5}}], cursor: {}}",
                "{find: 'people', readConcern: {level: 'majority'}}")) {
            assertThat(client.getDatabase("shop").runCommand(Document.parse(command)))
                    .containsEntry("ok", 1.0);
        }
    }

    /** Each of these could give a document after it has been deleted. */
    private static void assertShowsOnlyThePresent(MongoClient client) {
        MongoCollection<Document> people = client.getDatabase("shop").getCollection("people");
        Map<String, ThrowingCallable> ways = Map.of(
                "a change stream",
                () -> people.watch().cursor().close(),
                "a snapshot read",
                () -> people.withReadConcern(ReadConcern.SNAPSHOT).find().first(),
                "the oplog",
                () -> client.getDatabase("local")
                        .getCollection("oplog.rs")
                        .find()
                        .first(),
                "a transaction",
                () -> {
                    try (ClientSession session = client.startSession()) {
                        session.startTransaction();
                        people.find(session).first();
                    }
                });
        ways.forEach((way, read) -> assertThatThrownBy(read, way).isInstanceOf(MongoException.class));
    }

    /** Those of {@code shop.twins}, wherever the answer says that they are. */
    static List<BsonDocument> withTwins(Opened opened, String filter) {
        List<BsonDocument> all = read(opened.client(), "twins", filter);
        for (Document twins : opened.answer().getList("twins", Document.class)) {
            String[] name = twins.getString("keptIn").split("\\.", 2);
            opened.client()
                    .getDatabase(name[0])
                    .getCollection(name[1], BsonDocument.class)
                    .find(BsonDocument.parse(filter))
                    .into(all);
        }
        return all;
    }

    /** A capped collection comes in its own order. */
    static List<BsonDocument> read(MongoClient client, String name, String filter) {
        return client.getDatabase("shop")
                .getCollection(name, BsonDocument.class)
                .find(BsonDocument.parse(filter))
                .sort(new Document(name.equals("log") ? "$natural" : "_id", 1))
                .into(new ArrayList<>());
    }

    private static Document index(MongoDatabase db, String collection, String name) {
        return db.getCollection(collection).listIndexes().into(new ArrayList<>()).stream()
                .filter(index -> index.getString("name").equals(name))
                .findAny()
                .orElseThrow();
    }

    private void fill() {
        admin("{enableSharding: 'shop', primaryShard: '%s'}"
                .formatted(sandbox.cluster().shard(0).name()));
        admin("{balancerStop: 1}");
        Random random = new Random(1);
        shop.getCollection("orders")
                .insertMany(IntStream.range(0, ORDERS)
                        .mapToObj(id -> {
                            byte[] pad = new byte[1000];
                            random.nextBytes(pad);
                            return ofTenant(id)
                                    .append("number", id)
                                    .append("tags", List.of(id))
                                    .append("pad", pad);
                        })
                        .toList());
        run("{createIndexes: 'orders', indexes: [{key: {tags: 1}, name: 'tags_1'},"
                + " {key: {tenant: 1, number: 1}, name: 'tenant_1_number_1', unique: true}]}");
        // The first shard keeps what it gives away, as orphans.
        shardByTenant("orders");
        run("{create: 'busy', viewOn: 'orders', pipeline: [{$group: {_id: '$tenant', n: {$sum: 1}}}]}");
        run("{create: 'busiest', viewOn: 'busy', pipeline: [{$match: {n: %d}}]}".formatted(ORDERS / TENANTS));

        run("{createIndexes: 'sessions', indexes: [{key: {at: 1}, name: 'at_1', expireAfterSeconds: 1}]}");
        run("{createIndexes: 'sessions', indexes: [{key: {note: 'text'}, name: 'words', expireAfterSeconds: 1}]}");
        run("{create: 'log', capped: true, size: 100000, max: 30}");
        run("{insert: 'spare', documents: [{_id: 1}, {_id: 2}]}");
        run("{insert: 'people', documents: [{_id: 1}, {_id: 2}, {_id: 3, secret: 'ssn'}]}");
        sandbox.cluster()
                .client()
                .getDatabase("desk")
                .getCollection("notes")
                .insertOne(Document.parse("{about: 'cats', place: 'nowhere'}"));
        run("{create: 'heat', timeseries: {timeField: 'at', metaField: 'tenant'}, expireAfterSeconds: 1}");
        admin("{shardCollection: 'shop.heat', key: {tenant: 1}}");
        moveUpperTenants("system.buckets.heat", "meta");
        run("{createIndexes: 'heat', indexes: [{key: {at: 1}, name: 'old', expireAfterSeconds: 1,"
                + " partialFilterExpression: {tenant: 3}}]}");
        for (String name : List.of("sessions", "log", "heat")) {
            shop.getCollection(name)
                    .insertMany(IntStream.range(0, 50)
                            .mapToObj(id -> ofTenant(100 - id).append("at", new BsonDateTime(id)))
                            .toList());
        }
    }

    private void addClashes() {
        shardByTenant("twins");
        shop.getCollection("twins")
                .insertMany(IntStream.range(0, 20)
                        .mapToObj(n -> new Document("_id", n % 15).append("tenant", n < 10 ? 0 : SPLIT))
                        .toList());
        // An insert would move the _id to the front.
        for (int shard = 0; shard < 2; shard++) {
            sandbox.cluster()
                    .shard(shard)
                    .primary()
                    .admin(Document.parse("{applyOps: [{op: 'i', ns: 'shop.twins', o: {tenant: %d, _id: 'last'}}]}"
                            .formatted(shard * SPLIT)));
        }

        shardByTenant("badges");
        run("{insert: 'badges', documents: [{_id: 1, tenant: 0, code: 'gold'}, {_id: 2, tenant: 9, code: 'gold'}]}");
        run("{createIndexes: 'badges', indexes: [{key: {tenant: 1, code: 1}, name: 'tenant_1_code_1', unique: true}]}");
        onShard(0, "{createIndexes: 'badges', indexes: [{key: {code: 'text'}, name: 'words'}]}");
        run("{update: 'badges', updates: [{q: {_id: 2, tenant: 9}, u: {$set: {place: 'nowhere'}}}]}");
        onShard(0, "{createIndexes: 'badges', indexes: [{key: {place: '2dsphere'}, name: 'map'}]}");
        for (int shard = 0; shard < 2; shard++) {
            // A router would refuse it, as it does not start with the shard key.
            onShard(shard, "{createIndexes: 'badges', indexes: [{key: {code: 1}, name: 'code_1', unique: true}]}");
        }
    }

    private void shardByTenant(String name) {
        shop.getCollection(name).createIndex(new Document("tenant", 1));
        admin("{shardCollection: 'shop.%s', key: {tenant: 1}}".formatted(name));
        moveUpperTenants(name, "tenant");
    }

    private void moveUpperTenants(String name, String field) {
        admin("{moveRange: 'shop.%s', min: {%s: %d}, max: {%s: {$maxKey: 1}}, toShard: '%s'}"
                .formatted(name, field, SPLIT, field, sandbox.cluster().shard(1).name()));
    }

    private static Document ofTenant(int id) {
        return new Document("_id", id).append("tenant", id % TENANTS);
    }

    private void onShard(int shard, String command) {
        sandbox.cluster().shard(shard).primary().client().getDatabase("shop").runCommand(Document.parse(command));
    }

    private void run(String command) {
        shop.runCommand(Document.parse(command));
    }

    private void admin(String command) {
        sandbox.cluster().client().getDatabase("admin").runCommand(Document.parse(command));
    }
}
