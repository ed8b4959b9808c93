package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.mongodb.ConnectionString;
import cutline.kit.Lab;
import cutline.kit.Reconfiguration;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

            assertThat(server.shutDown(true).get()).isEmpty();
        }
        Await.until("it to stop", () -> !primary.process().isAlive());
    }

    @Test
    void besideALostMemberAPrimaryHandsOverToAPeerThatItStillTakesForDown() throws Exception {
        ReplicaSet set = LAB.cluster(ClusterSpec.replicaSet().withoutLogins().electionTimeout(Duration.ofMinutes(10)))
                .config();
        Node primary = set.primary();
        List<Node> others = set.secondaries();
        Node successor = others.getFirst();
        Document config = primary.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
        config.get("settings", Document.class).put("heartbeatIntervalMillis", 2000);
        config.put("version", config.getInteger("version") + 1);
        primary.admin(new Document("replSetReconfig", config).append("force", true));
        others.forEach(Node::kill);
        Await.until(
                "the primary to notice",
                () -> !primary.admin(new Document("replSetGetStatus", 1))
                        .toJson()
                        .contains("SECONDARY"));

        try (Connector connector = new Connector(new ConnectionString("mongodb://" + primary.address()))) {
            MemberServer server =
                    new MongoMemberServer(Member.at(connector, primary.address()), null, null, Optional::empty);
            successor.process().start();
            Await.until("the peer to serve", successor::isSecondary);

            Await.until(
                    "it to agree to stop",
                    () -> Futures.getUnchecked(server.shutDown(true)).isEmpty());
        }

        Await.until("the peer to be primary", successor::isPrimary);
    }
}
