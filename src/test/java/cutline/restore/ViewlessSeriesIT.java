package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.standby.StandingBy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Time series with no {@code system.buckets} collection. Behind its flag, 8.3 changes their form with the compatibility version. */
class ViewlessSeriesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String FLAG = "featureFlagCreateViewlessTimeseriesCollections=true";
    private static final String SERIES = "timeseries: {timeField: 'at', metaField: 'depot'}";

    private Sandbox sandbox;
    private Cli cli;
    private Judge judge;
    private MongoDatabase shop;
    private int rounds;

    @Test
    void theyComeBackByEveryRouteAndAcrossAChangeOfForm() {
        start();
        setFeatures("8.0");
        seed();
        sandbox.init();
        cli.json("backup");
        write("sharded", "indexed", "expiring");
        ClusterTime withViews = ClusterTime.of(judge.time());

        setFeatures("8.3");
        assertThat(shop.listCollectionNames()).contains("indexed").doesNotContain("system.buckets.indexed");
        Snapshot converted = judge.now();
        sandbox.awaitRestorable(withViews);
        cli.run("verify", "--time", withViews.toString()).succeeded();
        shop.runCommand(Document.parse("{create: 'later', " + SERIES + "}"));
        write("sharded", "indexed", "later");
        Snapshot viewless = judge.now();
        requireStoreEqualsCluster();
        followAndPromote(viewless);

        String uuid = uuidOf("sharded");
        restore(viewless, timeOf(viewless), "rewind");
        restore(converted, withViews, "rewind");
        assertThat(uuidOf("sharded")).as("rewound in place").isEqualTo(uuid);
        assertThat(restore(viewless, timeOf(viewless), "files"))
                .contains("each member checked its files")
                .doesNotContain("read back");
        restore(converted, withViews, "files");

        Document full = cli.json("backup", "--full", "--wait-for-lock", "5min");
        restore(converted, Sandbox.time(full, "time"), "load");
        restore(converted, withViews, "load");
        Path dump = LAB.newFolder();
        cli.run("export", "--backup", full.getString("id"), "--out", dump.toString())
                .succeeded();
        assertThat(dump.resolve("shop/system.buckets.indexed.bson")).isNotEmptyFile();

        Snapshot back = changeBackWhileTheLogLags();
        requireStoreEqualsCluster();
        restore(back, timeOf(back), "load");
    }

    private void followAndPromote(Snapshot first) {
        try (Sandbox second = LAB.sandbox(flagged().withoutLogins())) {
            StandingBy standby = new StandingBy(second);
            standby.follow(sandbox.store());
            standby.awaitReady(first.time());
            write("sharded", "indexed", "expiring");
            Snapshot later = judge.now();
            sandbox.awaitRestorable(timeOf(later));
            standby.promote(later);
            standby.assertHolds(later);
        }
    }

    /** By the time that the log reads the change, one of the views that it made has gone, and so has their table. */
    private Snapshot changeBackWhileTheLogLags() {
        MongoDatabase brief = sandbox.cluster().client().getDatabase("brief");
        brief.runCommand(Document.parse("{create: 'first', " + SERIES + "}"));
        sandbox.agents().forEach(Child::pause);
        setFeatures("8.0");
        Snapshot back = judge.now();
        brief.drop();
        brief.runCommand(Document.parse("{create: 'second', " + SERIES + "}"));
        sandbox.agents().forEach(Child::resume);
        return back;
    }

    private static ClusterSpec flagged() {
        return ClusterSpec.sharded(2)
                .members(1)
                .version("8.3.7")
                .mongodArguments("--setParameter", FLAG)
                .mongosArguments("--setParameter", FLAG);
    }

    private void start() {
        sandbox = LAB.sandbox(flagged());
        cli = sandbox.cli();
        judge = new Judge(sandbox.cluster().client());
        shop = sandbox.cluster().client().getDatabase("shop");
    }

    private void seed() {
        admin("{enableSharding: 'shop', primaryShard: 'shard0'}");
        admin("{shardCollection: 'shop.sharded', key: {depot: 1}, " + SERIES + "}");
        admin("{moveRange: 'shop.system.buckets.sharded', min: {meta: 5}, toShard: 'shard1'}");
        List.of(
                        "{create: 'indexed', expireAfterSeconds: 1700000000, " + SERIES + "}",
                        "{createIndexes: 'indexed', indexes: [{key: {weight: -1}, name: 'weight'}]}",
                        "{create: 'expiring', " + SERIES + "}",
                        "{createIndexes: 'expiring', indexes: [{key: {at: 1}, name: 'ttl',"
                                + " expireAfterSeconds: 1700000000, partialFilterExpression: {depot: 1}}]}",
                        "{create: 'heavy', viewOn: 'indexed', pipeline: [{$match: {weight: {$gt: 9}}}]}")
                .forEach(command -> shop.runCommand(Document.parse(command)));
        write("sharded", "indexed", "expiring", "plain");
    }

    /** Returns what the command said. */
    private String restore(Snapshot expected, ClusterTime time, String method) {
        write("sharded", "indexed", "expiring", "plain");
        shop.getCollection("sharded").deleteMany(new Document("depot", 7));
        assertThat(judge.compare(expected)).isNotEmpty();
        Cli.Result result = cli.run(
                        "restore", "--time", time.toString(), "--method", method, "--wait-for-lock", "5min", "--yes")
                .succeeded();
        assertThat(judge.compare(expected)).as(method).isEmpty();
        return result.out() + result.err();
    }

    private void requireStoreEqualsCluster() {
        sandbox.awaitRestorable(ClusterTime.of(judge.time()));
        cli.run("verify").succeeded();
    }

    private void write(String... collections) {
        long start = 1_700_000_000_000L + 100_000L * rounds++;
        for (String collection : collections) {
            shop.getCollection(collection)
                    .insertMany(IntStream.range(0, 100)
                            .mapToObj(i -> new Document("at", new BsonDateTime(start + i))
                                    .append("depot", i % 10)
                                    .append("weight", i))
                            .toList());
        }
    }

    private String uuidOf(String collection) {
        return shop.listCollections(BsonDocument.class)
                .filter(new Document("name", collection))
                .first()
                .getDocument("info")
                .toJson();
    }

    private static ClusterTime timeOf(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time());
    }

    private void setFeatures(String version) {
        admin("{setFeatureCompatibilityVersion: '" + version + "', confirm: true}");
    }

    private void admin(String command) {
        sandbox.cluster().client().getDatabase("admin").runCommand(Document.parse(command));
    }
}
