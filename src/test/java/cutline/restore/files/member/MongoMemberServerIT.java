package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.kit.Reconfiguration;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.ArmNotice;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MongoMemberServerIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aPrimaryWhoseOnlySuccessorIsDownStopsWithoutAHandOver() throws Exception {
        ReplicaSet set = LAB.cluster(ClusterSpec.replicaSet().withoutLogins()).config();
        Node primary = set.primary();
        List<Node> others = set.secondaries();
        Reconfiguration.reconfigure(
                set,
                members -> members.stream()
                        .filter(entry ->
                                entry.getString("host").equals(others.getFirst().address()))
                        .forEach(entry -> entry.put("priority", 0)));
        others.getLast().kill();
        Await.until(
                "the primary to notice",
                () -> primary.admin(new Document("replSetGetStatus", 1))
                        .toJson()
                        .contains("not reachable"));

        try (Connector connector = new Connector(new ConnectionString("mongodb://" + primary.address()))) {
            MemberServer server =
                    new MongoMemberServer(Member.at(connector, primary.address()), null, null, Optional::empty);

            assertThat(server.shutDown(true, Optional::empty).get()).isEmpty();
        }
        Await.until("it to stop", () -> !primary.process().isAlive());
    }

    @Test
    void aMemberInMaintenanceServesNothingButStillMakesAMajority() throws Exception {
        ReplicaSet set = LAB.cluster(ClusterSpec.replicaSet().withoutLogins().electionTimeout(Duration.ofMinutes(10)))
                .config();
        Node primary = set.primary();
        List<Node> others = set.secondaries();
        String address = others.getFirst().address();
        try (Connector connector = new Connector(new ConnectionString("mongodb://" + address))) {
            MemberServer server = new MongoMemberServer(Member.at(connector, address), null, null, Optional::empty);

            Await.until("it to stop serving", () -> {
                server.setMaintenance(true);
                return server.condition().filter(now -> !now.serving()).isPresent();
            });
            others.getLast().kill();

            assertThat(server.shutDown(true, () -> Optional.of("needed")).get()).contains("needed");
            assertThat(primary.client()
                            .getDatabase("shop")
                            .getCollection("orders")
                            .withWriteConcern(WriteConcern.MAJORITY)
                            .insertOne(new Document())
                            .wasAcknowledged())
                    .isTrue();
        }
    }

    @Test
    void onlyTheArmItselfCountsAsOne() {
        Node node = LAB.cluster(ClusterSpec.replicaSet().members(1).withoutLogins())
                .config()
                .primary();
        try (Connector connector = new Connector(new ConnectionString("mongodb://" + node.address()))) {
            Member member = Member.at(connector, node.address());
            String seeds = node.admin(new Document("hello", 1)).getString("setName") + "/" + node.address();
            Member.Place place = member.place(new Group("s", "one", "one", Group.Role.SHARD), seeds, seeds);
            MemberServer server = new MongoMemberServer(member, place, null, Optional::empty);
            Name name = Tripwire.name("r1");
            MongoCollection<BsonDocument> tripwire = node.client()
                    .getDatabase(name.db())
                    .getCollection(name.collection(), BsonDocument.class)
                    .withWriteConcern(WriteConcern.MAJORITY);
            tripwire.insertOne(Tripwire.withoutBallast());
            tripwire.updateOne(Tripwire.withoutBallast(), new BsonDocument("$set", Tripwire.braking(0)));
            ClusterTime before = ClusterTime.of(1, 1);
            assertThat(server.groupHasArm(new ArmNotice("r1", before))).isFalse();

            tripwire.updateOne(Tripwire.withoutBallast(), new BsonDocument("$set", Tripwire.arming()));

            assertThat(server.groupHasArm(new ArmNotice("r1", before))).isTrue();
            assertThat(server.groupHasArm(new ArmNotice("r2", before))).isFalse();
        }
    }

    @Test
    void besideALostMemberAPrimaryHandsOverToAPeerThatItStillTakesForDown() throws Exception {
        ReplicaSet set = LAB.cluster(
                        ClusterSpec.replicaSet().withoutLogins().testCommands().electionTimeout(Duration.ofMinutes(10)))
                .config();
        Node primary = set.primary();
        List<Node> others = set.secondaries();
        Node successor = others.getFirst();
        Document config = primary.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
        config.get("settings", Document.class).put("heartbeatIntervalMillis", 2000);
        config.put("version", config.getInteger("version") + 1);
        primary.admin(new Document("replSetReconfig", config).append("force", true));
        Await.until(
                "the peer to have that configuration",
                () -> successor
                        .admin(new Document("hello", 1))
                        .get("setVersion")
                        .equals(primary.admin(new Document("hello", 1)).get("setVersion")));
        others.getLast().kill();
        refuseHeartbeats(successor, "alwaysOn");
        Await.until("the primary to take both for down", () -> !seesASecondary(primary));

        try (Connector connector = new Connector(new ConnectionString("mongodb://" + primary.address()))) {
            MemberServer server =
                    new MongoMemberServer(Member.at(connector, primary.address()), null, null, Optional::empty);

            assertThat(server.shutDown(true, Optional::empty).get())
                    .as("its refusal to stop with no successor")
                    .isPresent();
            Await.until("it to take writes again", primary::isPrimary);

            refuseHeartbeats(successor, "off");
            assertThat(server.shutDown(true, Optional::empty).get()).isEmpty();
        }

        Await.until("the peer to be primary", successor::isPrimary);
    }

    private static boolean seesASecondary(Node member) {
        return member.admin(new Document("replSetGetStatus", 1)).toJson().contains("SECONDARY");
    }

    private static void refuseHeartbeats(Node member, String mode) {
        member.admin(new Document("configureFailPoint", "failCommand")
                .append("mode", mode)
                .append(
                        "data",
                        Document.parse(
                                "{failCommands: ['replSetHeartbeat'], errorCode: 1, failInternalCommands: true}")));
    }
}
