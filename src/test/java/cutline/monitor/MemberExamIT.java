package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Connector;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MemberExamIT {
    private static final int OPLOG_MB = 100;

    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void tellsAFitUserFromOnesThatAnAgentCouldNotUse() {
        LocalCluster cluster = LAB.cluster(
                ClusterSpec.replicaSet().members(1).oplogMb(OPLOG_MB).keyFile());
        createUser(cluster, "fit", "backup", "clusterMonitor");
        createUser(cluster, "weak", "backup");

        assertThat(examine(cluster, "fit:secret@")).isInstanceOfSatisfying(MemberExam.Seen.class, seen -> {
            assertThat(seen.oplog().maxBytes()).isEqualTo((long) OPLOG_MB << 20);
            assertThat(seen.freeBytes()).isPositive();
        });
        assertThat(examine(cluster, "weak:secret@").toString()).contains("Denied", "lacks replSetGetStatus");
        assertThat(examine(cluster, "fit:wrong@").toString()).contains("Denied", "cannot log in");
        assertThat(examine(cluster, "").toString()).contains("Denied", "not authorized");
    }

    private static void createUser(LocalCluster cluster, String name, String... roles) {
        cluster.admin(new Document("createUser", name).append("pwd", "secret").append("roles", List.of(roles)));
    }

    private static MemberExam examine(LocalCluster cluster, String login) {
        String host = cluster.members().getFirst().address();
        try (Connector connector = new Connector(new ConnectionString("mongodb://" + login + host))) {
            return MemberExam.of("rs", host, connector.direct(host));
        }
    }
}
