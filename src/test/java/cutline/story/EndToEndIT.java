package cutline.story;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three shards of three are backed up under load. Every restore must equal a snapshot read taken at the time. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndToEndIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Tollmere DATA = Tollmere.of(42, 20_000);
    private static final int WRITES_PER_SECOND = 200;
    private static final int WRITES_BETWEEN_SECONDS = 400;

    private static final List<Snapshot> laterSeconds = new ArrayList<>();
    private static Sandbox source;
    private static String backupId;
    private static Snapshot atBackup;

    @BeforeAll
    static void backUpUnderLoadThenWreck() {
        source = LAB.sandbox(ClusterSpec.sharded(3));
        MongoClient client = source.cluster().client();
        Judge judge = new Judge(client);
        Seeder.seed(client, DATA);
        source.init();
        try (Traffic traffic = Traffic.start(client, DATA, TrafficSpec.atRate(7, WRITES_PER_SECOND))) {
            Document backup = source.cli().json("backup", "--max-rate", "2MB");
            assertThat(backup.getString("state")).isEqualTo("done");
            backupId = backup.getString("id");
            atBackup = judge.at(Sandbox.time(backup, "time").bson());

            MongoDatabase database = client.getDatabase(Tollmere.DATABASE);
            laterSeconds.add(aLaterSecond(traffic, judge));
            database.getCollection(Tollmere.SHIPMENTS).createIndex(new Document("status", 1));
            database.getCollection("claims").insertOne(new Document("_id", 1));
            laterSeconds.add(aLaterSecond(traffic, judge));
            assertThat(source.cli().json("backup").getInteger("bytesRead")).isZero();
            laterSeconds.add(aLaterSecond(traffic, judge));
            assertThat(traffic.stop().errors()).isZero();
        }
        wreck(client);
        source.awaitRestorable(ClusterTime.of(laterSeconds.getLast().time()));
    }

    @ParameterizedTest(name = "second {0} by {1}")
    @CsvSource({"1, auto", "0, load", "2, load", "1, rewind"})
    @Order(1)
    void restoresInPlaceToALaterSecond(int index, String method) {
        Snapshot expected = laterSeconds.get(index);
        restore(source, expected, "--time", secondOf(expected), "--method", method);
    }

    @Test
    @Order(2)
    void restoresInPlaceToTheBackup() {
        restore(source, atBackup, "--backup", backupId, "--method", "load");
    }

    @Test
    @Order(3)
    void restoresIntoANewClusterOnceTheSourceIsGone() {
        source.destroyCluster();
        Sandbox target = LAB.sandbox(ClusterSpec.sharded(2).prefix("new-"));
        String store = source.store().url();
        String endpoint = source.store().endpoint();
        Snapshot last = laterSeconds.getLast();
        restore(target, last, "--time", secondOf(last), "--from", store, "--endpoint", endpoint);
        restore(target, atBackup, "--backup", backupId, "--from", store, "--endpoint", endpoint);
    }

    private static void restore(Sandbox target, Snapshot expected, String... options) {
        Judge judge = new Judge(target.cluster().client());
        assertThat(judge.compare(expected)).as("differences before the restore").isNotEmpty();
        Document outcome =
                target.cli().json(ObjectArrays.concat(new String[] {"restore", "--yes"}, options, String.class));
        assertThat(outcome.getString("state")).isEqualTo("done");
        assertThat(Sandbox.time(outcome, "time")).isEqualTo(ClusterTime.of(expected.time()));
        assertThat(judge.compare(expected)).isEmpty();
        // Writes are allowed again, and the next restore has this to undo.
        target.cluster()
                .client()
                .getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SCANS)
                .insertOne(new Document("shipment", 0));
    }

    private static Snapshot aLaterSecond(Traffic traffic, Judge judge) {
        long goal = traffic.writes() + WRITES_BETWEEN_SECONDS;
        Await.until("more writes", () -> traffic.writes() >= goal);
        return judge.at(
                ClusterTime.endOfSecond(ClusterTime.of(judge.time()).instant()).bson());
    }

    private static void wreck(MongoClient client) {
        MongoDatabase database = client.getDatabase(Tollmere.DATABASE);
        database.getCollection(Tollmere.SHIPMENTS).updateMany(Filters.lt("depot", 10), Updates.unset("to"));
        database.getCollection(Tollmere.SHIPMENTS).dropIndex("tracking_1");
        database.getCollection(Tollmere.ACCOUNTS).drop();
        client.getDatabase("stray").getCollection("notes").insertOne(new Document("_id", 1));
    }

    private static String secondOf(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time()).instant().toString();
    }
}
