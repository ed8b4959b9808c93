package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.schema.LiveCatalog;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A client's transaction on staging is prepared before the read-back, which waits for its commit. An election then undoes
 * that commit, and the new primary shows the collection without the write. No later search of the oplog would find it.
 */
class ReadBackIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Name STAGING = new Name("shop", "cutline.staging.0123456789abcdef.test");

    private LocalCluster cluster;
    private ReplicaSet group;
    private Server primary;
    private ClientSession transaction;
    private BsonTimestamp preparedAt;
    private boolean elected;

    @BeforeEach
    void start() {
        cluster = LAB.cluster(ClusterSpec.replicaSet().withoutLogins().testCommands());
        group = cluster.config();
        // The only election is the test's, and its winner does not first fetch what the old primary has.
        Await.until("the new settings", () -> {
            Document config = cluster.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
            config.get("settings", Document.class)
                    .append("electionTimeoutMillis", 600_000)
                    .append("catchUpTimeoutMillis", 0);
            cluster.admin(new Document("replSetReconfig", config.append("version", config.getInteger("version") + 1)));
            return true;
        });
        primary =
                LAB.closing(new Connector(new ConnectionString(cluster.uri()))).primary(group.seedList());
    }

    @Test
    void oneThatSpansAnElectionDoesNotCountAndTheNextFindsTheWrite() {
        staging().withWriteConcern(WriteConcern.W3).insertOne(new Document("_id", "restored"));
        Endpoint plain = new Endpoint(primary, () -> {});
        UUID uuid = Objects.requireNonNull(
                LiveCatalog.read(plain, _ -> true).collections().get(STAGING));
        ReadBack undisturbed = new ReadBack(plain, STAGING, uuid, false);
        Fingerprint filled = undisturbed.find(Fingerprint.NOTHING, plain.awaitMajority());
        prepareAnInsert();
        ClusterTime since = plain.awaitMajority();

        ReadBack spanning = new ReadBack(new Endpoint(primary, this::commitAndUndoIfAwaited), STAGING, uuid, false);
        assertThatThrownBy(() -> spanning.find(filled, since))
                .isInstanceOf(MongoException.class)
                .hasMessageContaining("an election may have undone writes");

        assertThat(staging().countDocuments()).as("what that read-back saw").isEqualTo(filled.documents());
        Await.until("the commit on the new primary", () -> commit("majority"));
        assertThat(undisturbed.find(filled, since).documents()).isEqualTo(filled.documents() + 1);
    }

    private void prepareAnInsert() {
        transaction = LAB.closing(cluster.client().startSession());
        transaction.startTransaction();
        staging().insertOne(transaction, new Document("_id", "a client's"));
        preparedAt = inTransaction(Fields.of("prepareTransaction", 1), "majority")
                .get("prepareTimestamp", BsonTimestamp.class);
    }

    /** As the read-back's pulse, it holds the next command back until the election is over. */
    private void commitAndUndoIfAwaited() {
        Node old = group.primary();
        if (elected || !hasWaitingRead(old)) {
            return;
        }
        elected = true;
        List<Node> others =
                group.members().stream().filter(member -> !member.equals(old)).toList();
        others.forEach(member -> stopFetching(member, old));
        commit(1);
        Await.until("the end of the read that waited", () -> !hasWaitingRead(old));

        old.admin(new Document("replSetStepDown", 600).append("force", true));
        // One may have a note that the other lacks, and only that one can win.
        Node next = Await.value(
                "an election", () -> others.stream().filter(ReadBackIT::stepsUp).findFirst());
        others.forEach(member -> stopProducer(member, "off"));
        Await.until(
                "the read-back's client to find the new primary",
                () -> Fields.text(primary.run(Server.ADMIN, Server.command("hello")), "me")
                        .equals(next.address()));
    }

    /** A fetch that is under way ends at the fail point, once the primary has something to send. */
    private static void stopFetching(Node member, Node primary) {
        long entered = stopProducer(member, "alwaysOn");
        primary.admin(Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 1}}"));
        member.admin(new Document("waitForFailPoint", "stopReplProducer")
                .append("timesEntered", entered + 1)
                .append("maxTimeMS", Await.PATIENCE.toMillis()));
    }

    private static boolean stepsUp(Node member) {
        try {
            member.admin(new Document("replSetStepUp", 1));
            return true;
        } catch (MongoException _) {
            return member.isPrimary();
        }
    }

    private static long stopProducer(Node member, String mode) {
        return member.admin(new Document("configureFailPoint", "stopReplProducer").append("mode", mode))
                .get("count", Number.class)
                .longValue();
    }

    private static boolean hasWaitingRead(Node member) {
        return !member.admin(Document.parse("{currentOp: 1, prepareReadConflicts: {$gt: 0}, appName: 'cutline'}"))
                .getList("inprog", Document.class)
                .isEmpty();
    }

    private boolean commit(Object writeConcern) {
        return !inTransaction(Fields.of("commitTransaction", 1, "commitTimestamp", preparedAt), writeConcern)
                .containsKey("writeConcernError");
    }

    private Document inTransaction(BsonDocument command, Object writeConcern) {
        command.append("writeConcern", Fields.of("w", writeConcern));
        return cluster.client().getDatabase(Server.ADMIN).runCommand(transaction, command);
    }

    private MongoCollection<Document> staging() {
        return cluster.client().getDatabase(STAGING.db()).getCollection(STAGING.collection());
    }
}
