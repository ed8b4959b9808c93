package cutline.lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Accumulators;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.TimeSeriesOptions;
import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JudgeIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Tollmere DATA = Tollmere.of(1, 3_000);
    private static LocalCluster cluster;
    private static MongoDatabase database;
    private static Judge judge;

    @BeforeAll
    static void seed() {
        cluster = LAB.cluster(ClusterSpec.sharded(2).members(1));
        Seeder.seed(cluster.client(), DATA);
        database = cluster.client().getDatabase(Tollmere.DATABASE);
        judge = new Judge(cluster.client());
    }

    @Test
    void noticesOneChangedByte() {
        MongoCollection<Document> scans = database.getCollection("scans");
        scans.insertOne(new Document("_id", 7).append("shipment", 7).append("note", "abc"));
        Snapshot before = judge.now();
        scans.updateOne(Filters.eq(7), Updates.set("note", "abd"));
        assertThat(judge.compare(before))
                .hasSize(2)
                .last()
                .asString()
                .contains("tollmere.scans: {\"_id\": 7}", "abc", "abd");
        scans.updateOne(Filters.eq(7), Updates.set("note", "abc"));
        assertThat(judge.compare(before)).isEmpty();
    }

    @Test
    void noticesAnIndexLostOnOneShardOrOnAll() {
        Snapshot before = judge.now();
        dropTrackingIndex(1);
        assertThat(judge.compare(before))
                .singleElement()
                .asString()
                .contains("index tracking_1", "not the same on all shards");
        dropTrackingIndex(0);
        assertThat(judge.compare(before))
                .singleElement()
                .asString()
                .startsWith("tollmere.shipments: index tracking_1 is missing");
    }

    @Test
    void noticesAnExtraDatabase() {
        Snapshot before = judge.now();
        cluster.client().getDatabase("extra").createCollection("empty");
        assertThat(judge.compare(before)).containsExactly("extra.empty: should not exist");
    }

    @Test
    void noticesViewsOptionsAndShardKeys() {
        database.createCollection("plain");
        Snapshot before = judge.now();
        database.runCommand(Document.parse("{collMod: 'undelivered', viewOn: 'shipments', pipeline: []}"));
        database.runCommand(Document.parse("{collMod: 'depots', validationLevel: 'off'}"));
        cluster.admin(Document.parse("{shardCollection: 'tollmere.plain', key: {_id: 1}}"));
        assertThat(judge.compare(before))
                .satisfiesExactly(
                        text -> assertThat(text).startsWith("tollmere.depots: options should be"),
                        text -> assertThat(text).startsWith("tollmere.plain: shard key should not exist"),
                        text -> assertThat(text).startsWith("tollmere.undelivered: view should be"));
    }

    @Test
    void noticesTheOrderOfACappedCollection() {
        fillCapped(database, 1, 2);
        Snapshot before = judge.now();
        fillCapped(database, 2, 1);
        assertThat(judge.compare(before)).containsExactly("tollmere.recent: the documents are in another order");
    }

    @Test
    void readsThePastUnderTrafficAndFromAFile() throws IOException {
        Snapshot before = judge.now();
        BsonTimestamp endOfSecond = new BsonTimestamp(before.time().getTime(), -1);
        assertThat(before.differencesTo(judge.at(endOfSecond))).isEmpty();
        Path file = LAB.newFolder().resolve("snapshot");
        before.save(file);

        Traffic traffic = LAB.closing(Traffic.start(cluster.client(), DATA, TrafficSpec.atRate(2, 500)));
        Await.until("some writes", () -> traffic.writes() > 500);
        assertThat(traffic.stop().errors()).isZero();
        database.getCollection("accounts").createIndex(new Document("balance", 1));

        assertThat(Snapshot.load(file).differencesTo(judge.at(before.time()))).isEmpty();
        assertThat(String.join("\n", judge.compare(Snapshot.load(file))))
                .contains("tollmere.shipments", "tollmere.scans", "tollmere.transfers", "index balance_1");
        Document total = database.getCollection("accounts")
                .aggregate(List.of(Aggregates.group(null, Accumulators.sum("sum", "$balance"))))
                .first();
        assertThat(total.getLong("sum")).isEqualTo(Tollmere.OPENING_BALANCE * Tollmere.ACCOUNT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void theSameSeedGivesTheSameDataOnAnyLayout(String version) {
        Snapshot sharded =
                seedEveryKind(LAB.cluster(ClusterSpec.sharded(2).members(1).version(version)));
        Snapshot plain =
                seedEveryKind(LAB.cluster(ClusterSpec.replicaSet().members(1).version(version)));
        assertThat(sharded.namespaces().get("tollmere.system.buckets.readings").count())
                .isOne();
        Contents shipments = sharded.namespaces().get("tollmere.shipments");
        assertThat(shipments.count()).isEqualTo(500);
        assertThat(shipments.bytes() / shipments.count()).isBetween(970L, 1030L);
        assertThat(sharded.withoutShardKeys()
                        .only(name -> !name.contains("buckets"))
                        .differencesTo(plain.only(name -> !name.contains("buckets"))))
                .hasSize(2)
                .allMatch(text -> text.contains("_hashed is missing"));
    }

    private static void dropTrackingIndex(int shard) {
        cluster.shard(shard)
                .primary()
                .client()
                .getDatabase("tollmere")
                .getCollection("shipments")
                .dropIndex("tracking_1");
    }

    private static Snapshot seedEveryKind(LocalCluster target) {
        Seeder.seed(
                target.client(), Tollmere.of(3, 500).with(Tollmere.Ids.RANDOM).withSmallCollections(2));
        MongoDatabase tollmere = target.client().getDatabase(Tollmere.DATABASE);
        fillCapped(tollmere, 2, 1);
        tollmere.createCollection(
                "readings", new CreateCollectionOptions().timeSeriesOptions(new TimeSeriesOptions("at")));
        tollmere.getCollection("readings").insertOne(new Document("at", Instant.EPOCH));
        return new Judge(target.client()).now();
    }

    private static void fillCapped(MongoDatabase target, int first, int second) {
        target.getCollection("recent").drop();
        target.createCollection(
                "recent", new CreateCollectionOptions().capped(true).sizeInBytes(4096));
        target.getCollection("recent").insertMany(List.of(new Document("_id", first), new Document("_id", second)));
    }
}
