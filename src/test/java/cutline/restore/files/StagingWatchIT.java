package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.OpenTransactions;
import cutline.past.Name;
import cutline.restore.audit.StagingWrites;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.schema.LiveCatalog;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Between the tripwire and the arm, the arm is the only thing that may touch what the members take. */
class StagingWatchIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static MongoClient client;
    private static Hosts hosts;

    private MongoCollection<BsonDocument> staging;
    private MongoCollection<BsonDocument> tripwire;
    private FileSwapPlan plan;

    @BeforeAll
    static void start() {
        LocalCluster server =
                LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins().testCommands());
        client = server.client();
        hosts = new Hosts(LAB.closing(Cluster.connect(new ConnectionString(server.uri()))), List.of(), () -> {});
    }

    @BeforeEach
    void insertTripwire() {
        String operation = UUID.randomUUID().toString();
        Name name = new Name("shop", "orders").staging(operation, UUID.randomUUID());
        staging = collection(name);
        tripwire = collection(Tripwire.name(operation));
        staging.insertOne(Fields.of("_id", "witness"));
        tripwire.insertOne(Tripwire.withoutBallast().append(Tripwire.BALLAST, Fields.of()));
        List<Destination> collections = List.of(destination(name), destination(Tripwire.name(operation)));
        plan = new FileSwapPlan(operation, "", hosts.leading().awaitMajority(), collections);
    }

    @Test
    void theArmAndOtherCollectionsPass() {
        collection(new Name("shop", "live")).insertOne(Fields.of());
        tripwire.updateOne(Fields.of(), Fields.of("$set", Tripwire.arming()));

        assertThat(search()).isGreaterThan(plan.tripwireAt());
    }

    @Test
    void takingTheBallastAwayFailsEvenWithTheArm() {
        tripwire.updateOne(
                Fields.of(), Updates.combine(Fields.of("$set", Tripwire.arming()), Updates.unset(Tripwire.BALLAST)));

        assertThatThrownBy(this::search).isInstanceOf(Failure.class).hasMessageContaining("a write at");
    }

    @Test
    void aWriteInATransactionFails() {
        try (ClientSession session = client.startSession()) {
            session.withTransaction(() -> staging.deleteMany(session, Fields.of()));
        }

        assertThatThrownBy(this::search).isInstanceOf(Failure.class).hasMessageContaining("a write at");
    }

    @Test
    void aCommandFails() {
        staging.createIndex(Fields.of("n", 1));

        assertThatThrownBy(this::search).isInstanceOf(Failure.class).hasMessageContaining("a command");
    }

    @Test
    void anotherShardMayAllowMixedBucketsButChangeNothingElse() {
        MongoDatabase shop = client.getDatabase("shop");
        shop.runCommand(BsonDocument.parse("{create: 'heat', timeseries: {timeField: 't'}}"));
        List<Destination> collections = List.of(destination(new Name("shop", "heat").buckets()), plan.tripwire());
        plan = new FileSwapPlan(plan.operation(), "", hosts.leading().awaitMajority(), collections);

        shop.runCommand(BsonDocument.parse("{collMod: 'heat', timeseriesBucketsMayHaveMixedSchemaData: true}"));
        assertThat(search()).isGreaterThan(plan.tripwireAt());

        shop.runCommand(BsonDocument.parse("{collMod: 'heat', expireAfterSeconds: 1}"));
        assertThatThrownBy(this::search).isInstanceOf(Failure.class).hasMessageContaining("a command");
    }

    @Test
    void aTransactionThatIsPreparedBeforeTheTripwireIsFoundFromItsStart() {
        UUID uuid = plan.collections().getFirst().uuid();
        StagingWrites oplog = new StagingWrites(hosts, hosts.leading(), Set.of(uuid));
        staging.insertMany(List.of(Fields.of(), Fields.of()));
        assertThat(oplog.firstUncommitted(plan.tripwireAt())).isEmpty();

        try (ClientSession session = client.startSession()) {
            session.startTransaction();
            staging.insertOne(session, Fields.of());
            client.getDatabase("admin")
                    .runCommand(
                            session, Fields.of("prepareTransaction", 1, "writeConcern", Fields.of("w", "majority")));
            ClusterTime start =
                    OpenTransactions.oldestStart(hosts.leading().server()).orElseThrow();

            assertThat(oplog.firstUncommitted(start.previous())).contains(new StagingWrites.Entry(uuid, start));
        }
    }

    private ClusterTime search() {
        StagingWatch watch = new StagingWatch(hosts, hosts.leading(), List.of(), plan.tripwireAt());
        watch.searchBeforeArm(plan);
        return watch.searchedTo();
    }

    private static Destination destination(Name name) {
        UUID uuid = LiveCatalog.uuid(hosts.leading(), name).orElseThrow();
        return new Destination(name.toString(), name, uuid, Fields.of(), List.of());
    }

    private static MongoCollection<BsonDocument> collection(Name name) {
        return client.getDatabase(name.db()).getCollection(name.collection(), BsonDocument.class);
    }
}
