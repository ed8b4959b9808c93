package cutline.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.base.Io;
import cutline.control.Drills;
import cutline.kit.Lab;
import cutline.kit.StoredObjects;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.store.KeyFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDateTime;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cutline drill}, on an encrypted store of two shards. The agents are stopped, so only a drill could change that store. */
class ShardDrillIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int ORDERS = 1000;
    private static final int MOVED = 400;
    private static final int TINY = 105;
    private static final int KEPT_BY_CAP = 5;
    private static final String MONGOD =
            Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod").toString();

    private static Sandbox sandbox;
    private static String keyFile;
    private static Cli withCluster;
    private static Cli alone;
    private static ClusterTime time;
    private static String first;
    private static String second;
    private static Cli.Result beforeBackup;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(2).members(1));
        first = sandbox.cluster().shard(0).name();
        second = sandbox.cluster().shard(1).name();
        Path key = LAB.newFolder().resolve("key.json");
        new KeyFile(key).create();
        keyFile = key.toString();
        withCluster = sandbox.cli()
                .with(KeyFile.VARIABLE, keyFile)
                .with("AWS_ENDPOINT_URL", sandbox.store().endpoint());
        alone = withCluster.with("CUTLINE_CLUSTER", "");
        sandbox.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, keyFile));
        withCluster.json(
                "init",
                "--store",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint(),
                "--schedule",
                "off");

        MongoDatabase shop = sandbox.cluster().client().getDatabase("shop");
        fill(shop);
        beforeBackup = withCluster.run(
                drill(LAB.newFolder(), "--cluster", sandbox.environment().get("CUTLINE_CLUSTER")));
        withCluster.json("backup");
        MongoCollection<Document> orders = shop.getCollection("orders");
        orders.updateMany(new Document(), Document.parse("{$push: {tags: 'late'}}"));
        time = ClusterTime.of(new Judge(sandbox.cluster().client()).time());
        orders.deleteOne(new Document("_id", ORDERS - 1));
        withCluster.json("forget", "shop.orders", "--id", String.valueOf(ORDERS - 1), "--yes");
        sandbox.awaitRestorable(time, withCluster);
        Await.until(
                "a link of the layers",
                () -> Files.exists(StoredObjects.folderOf(sandbox, 1).resolve("layers/links")));
        sandbox.agents().forEach(Child::stop);
    }

    private static void fill(MongoDatabase shop) {
        admin("{enableSharding: 'shop', primaryShard: '%s'}".formatted(first));
        admin("{balancerStop: 1}");
        admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        Random random = new Random(1);
        shop.getCollection("orders")
                .insertMany(IntStream.range(0, ORDERS)
                        .mapToObj(id -> {
                            byte[] pad = new byte[1000];
                            random.nextBytes(pad);
                            return new Document("_id", id)
                                    .append("tags", List.of(id))
                                    .append("pad", pad);
                        })
                        .toList());
        shop.getCollection("orders").createIndex(new Document("tags", 1));
        // The first shard keeps them as orphans.
        admin("{moveRange: 'shop.orders', min: {_id: 0}, max: {_id: %d}, toShard: '%s'}".formatted(MOVED, second));
        shop.runCommand(Document.parse("{create: 'log', capped: true, size: 100000, max: %d}".formatted(KEPT_BY_CAP)));
        IntStream.range(0, 2 * KEPT_BY_CAP)
                .forEach(n -> shop.getCollection("log").insertOne(new Document("_id", -n)));
        shop.getCollection("system.js")
                .insertOne(Document.parse("{_id: 'one', value: {$code: 'function () { return 1; }'}}"));
        shop.runCommand(Document.parse("{create: 'late', viewOn: 'orders', pipeline: [], collation: {locale: 'fr'}}"));
        // A plain collection takes the name of a time series that has lost its view.
        shop.runCommand(Document.parse("{create: 'heat', timeseries: {timeField: 't'}}"));
        shop.getCollection("heat").insertOne(new Document("t", new BsonDateTime(0)));
        Node primary = sandbox.cluster().shard(0).primary();
        primary.admin(Document.parse("{applyOps: [{op: 'd', ns: 'shop.system.views', o: {_id: 'shop.heat'}}]}"));
        primary.admin(Document.parse("{applyOps: [{op: 'c', ns: 'shop.$cmd', o: {create: 'heat'}}]}"));
        IntStream.range(0, TINY).forEach(n -> shop.getCollection("tiny" + n).insertOne(new Document("_id", n)));
    }

    @Test
    void itProvesWhatTheShardOwnedAndChangesNothing() {
        Map<Path, Long> before = objects();
        Path dir = LAB.newFolder().resolve("new/folder");

        Document result = alone.json(drill(dir, "--shard", first, "--time", time.toString()));

        assertThat(result)
                .containsEntry("shard", first)
                .containsEntry("time", time.toString())
                .containsEntry("equal", true)
                .containsEntry("recorded", false);
        assertThat(number(result, "views")).isOne();
        int erased = 1;
        int scriptsAndBuckets = 2;
        assertThat(number(result, "documents"))
                .isEqualTo(ORDERS - MOVED - erased + KEPT_BY_CAP + scriptsAndBuckets + TINY);
        assertThat(number(result, "bytes")).isGreaterThan(1000L * (ORDERS - MOVED));
        assertThat(result.getList("loaded", String.class))
                .contains("shop.log", "shop.system.js")
                .anyMatch(name -> name.startsWith("shop.tiny"))
                .doesNotContain("shop.orders");
        assertThat(dir.getParent()).doesNotExist();
        assertThat(processesIn(dir)).isEmpty();
        assertThat(objects()).isEqualTo(before);
    }

    @Test
    void theClusterHearsOfEachDrillAndOfADamagedStore() throws IOException {
        assertThat(withCluster.json("status").getList("drills", Document.class)).isEmpty();
        withCluster.json(drill(LAB.newFolder(), "--shard", second));
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.environment().get("CUTLINE_CLUSTER")))) {
            assertThat(new Drills(cluster.control()).list().getFirst().trial().build())
                    .matches(build -> build.usualCoreSeconds() > 0 && build.bytes() > 0);
        }
        assertThat(withCluster.run("status").out()).contains("1 of 2 shards; the oldest proof, of " + second);

        List<Path> objects = StoredObjects.large(sandbox);
        StoredObjects.flipABitInEach(objects);
        Path dir = LAB.newFolder();
        Cli.Result damaged;
        try {
            damaged = withCluster.run(drill(dir, "--time", time.toString(), "--json"));
        } finally {
            StoredObjects.flipABitInEach(objects);
        }

        assertThat(damaged.status()).as(damaged.toString()).isEqualTo(1);
        assertThat(damaged.json()).containsEntry("shard", first).containsEntry("equal", false);
        assertThat(damaged.json().getList("problems", String.class))
                .singleElement()
                .asString()
                .contains("/slots/");
        assertThat(dir).isEmptyDirectory();
        Document status = withCluster.json("status");
        assertThat(status.getList("drills", Document.class))
                .map(drill -> drill.getString("shard") + " " + drill.getBoolean("equal"))
                .containsExactly(first + " false", second + " true");
        assertThat(status.getList("attention", Document.class))
                .anyMatch(finding -> finding.getString("what").equals("The last drill of " + first + " failed."));
        assertThat(metrics())
                .containsPattern("cutline_drill_failed\\S*shard=\"" + first + "\"} 1")
                .containsPattern("cutline_drill_proved_timestamp_seconds\\S*shard=\"" + first + "\"} 0")
                .containsPattern("cutline_drill_proved_timestamp_seconds\\S*shard=\"" + second + "\"} 1");
    }

    @Test
    void beforeTheFirstBackupItAsksForOne() {
        assertThat(beforeBackup.status()).as(beforeBackup.toString()).isEqualTo(3);
        assertThat(beforeBackup.err()).contains("run 'cutline backup'");
    }

    /** Other readers do without the newest link, and fail if the one before is damaged too. */
    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void aDamagedLinkOfTheLayersIsAVerdict(int newest) throws IOException {
        List<Path> links = MoreFiles.listFiles(
                        StoredObjects.folderOf(sandbox, 1).resolve("layers/links"))
                .stream()
                .sorted()
                .limit(newest)
                .toList();
        StoredObjects.flipABitInEach(links);
        try {
            Cli.Result result = alone.run(drill(LAB.newFolder(), "--shard", second, "--time", "latest", "--json"));

            assertThat(result.status()).as(result.toString()).isEqualTo(1);
            assertThat(result.json()).containsEntry("shard", second).containsEntry("equal", false);
            assertThat(result.json().getList("problems", String.class))
                    .singleElement()
                    .asString()
                    .contains("/layers/links/");
        } finally {
            StoredObjects.flipABitInEach(links);
        }
    }

    @Test
    void damageToEveryGroupIsAVerdictToo() throws IOException {
        List<Path> objects = objects().keySet().stream()
                .filter(file -> file.toString().contains("/slots/") && Files.isRegularFile(file))
                .filter(file -> file.toFile().length() > 0)
                .toList();
        StoredObjects.flipABitInEach(objects);
        try {
            Cli.Result result = alone.run(drill(LAB.newFolder(), "--shard", second, "--json"));

            assertThat(result.status()).as(result.toString()).isEqualTo(1);
            assertThat(result.json()).containsEntry("shard", second).containsEntry("equal", false);
        } finally {
            StoredObjects.flipABitInEach(objects);
        }
    }

    @Test
    void neitherASignalNorAKillLeavesAnythingBehind() {
        Path dir = LAB.newFolder();
        Cli.Running stopped = startStuck(dir);
        Cli.Result other = alone.run(drill(dir));
        assertThat(other.status()).isEqualTo(3);
        assertThat(other.err()).contains("another run is using");

        stopped.process().destroy();
        assertThat(stopped.await().status()).isNotZero();
        assertThat(dir).isEmptyDirectory();
        assertThat(processesIn(dir)).isEmpty();

        startStuck(dir).process().destroyForcibly().onExit().join();
        Await.until("the private server to die", () -> processesIn(dir).isEmpty());
        Await.until("its files to go", () -> Files.notExists(dir.resolve("cutline.scratch")));

        cutThePower(startStuck(dir).process());
        assertThat(dir.resolve("cutline.scratch")).isNotEmptyDirectory();
        assertThat(alone.json(drill(dir, "--shard", second))).containsEntry("equal", true);
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void wrongInputIsRefusedByName() {
        Path dir = LAB.newFolder();
        String mongos =
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongos").toString();
        String older = Checkout.mongoProgram("7.0.34", "mongod").toString();

        assertRefused(drillWith(dir.resolve("missing").toString(), dir), "missing or not executable");
        assertRefused(drillWith(mongos, dir), "is not a mongod");
        assertRefused(drillWith(older, dir), "the data is from MongoDB 8.0");
        assertRefused(drill(dir, "--shard", "third"), "no shard named 'third'");
        assertRefused(drill(dir, "--time", "2001-01-01T00:00:00Z"), "cannot be restored");
        assertThat(dir).isEmptyDirectory();
        Path precious = Folders.write(dir.resolve("precious"), "");
        assertRefused(drill(dir), "holds other things (precious)");
        assertThat(precious).exists();
    }

    /** The drill is frozen first, so that it does not tidy up when its children die. */
    private static void cutThePower(Process drill) {
        List<ProcessHandle> children = drill.descendants().toList();
        Child.signal(drill.toHandle(), "STOP");
        children.forEach(ProcessHandle::destroyForcibly);
        drill.destroyForcibly().onExit().join();
    }

    /** Its server freezes as it starts, so it cannot end by itself. */
    private static Cli.Running startStuck(Path dir) {
        Path freezing = Folders.write(
                LAB.newFolder().resolve("mongod"),
                "#!/bin/sh\n[ \"$1\" = --version ] || kill -STOP $$\nexec '%s' \"$@\"\n".formatted(MONGOD));
        assertThat(freezing.toFile().setExecutable(true)).isTrue();
        Cli.Running drill = alone.start(drillWith(freezing.toString(), dir));
        Await.until(
                "the private server and the two shells to start",
                () -> !processesIn(dir).isEmpty() && drill.process().children().count() == 3);
        return drill;
    }

    private static String metrics() {
        Node config = sandbox.cluster().config().primary();
        String address = Ports.HOST + ":" + Ports.take();
        Child agent = sandbox.startAgent(
                config, AgentSpec.beside(config).with(KeyFile.VARIABLE, keyFile).withArguments("--listen", address));
        try {
            return Await.value("the metrics of drills", () -> {
                try (InputStream page =
                        URI.create("http://" + address + "/metrics").toURL().openStream()) {
                    return Optional.of(new String(page.readAllBytes(), StandardCharsets.UTF_8))
                            .filter(text -> text.contains("cutline_drill_failed{"));
                } catch (IOException _) {
                    return Optional.empty();
                }
            });
        } finally {
            agent.stop();
        }
    }

    private static void assertRefused(String[] arguments, String message) {
        Cli.Result result = alone.run(arguments);
        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.err()).contains(message);
    }

    private static String[] drill(Path dir, String... options) {
        return ObjectArrays.concat(drillWith(MONGOD, dir), options, String.class);
    }

    private static String[] drillWith(String mongod, Path dir) {
        return new String[] {
            "drill",
            "--from",
            sandbox.store().url(),
            "--endpoint",
            sandbox.store().endpoint(),
            "--dir",
            dir.toString(),
            "--mongod",
            mongod
        };
    }

    private static List<ProcessHandle> processesIn(Path dir) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains("--dbpath=" + dir))
                .toList();
    }

    private static Map<Path, Long> objects() {
        return Io.get(() -> {
            try (Stream<Path> files = Files.walk(sandbox.store().bucketFolder())) {
                return files.collect(
                        Collectors.toMap(file -> file, file -> file.toFile().lastModified()));
            }
        });
    }

    private static long number(Document json, String field) {
        return json.get(field, Number.class).longValue();
    }

    private static void admin(String command) {
        sandbox.cluster().client().getDatabase("admin").runCommand(Document.parse(command));
    }
}
