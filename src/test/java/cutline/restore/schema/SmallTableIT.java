package cutline.restore.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SmallTableIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static LocalCluster servers;
    private static Endpoint group;

    @BeforeAll
    static void start() {
        servers = LAB.cluster(ClusterSpec.replicaSet().members(1));
        Cluster cluster = LAB.closing(Cluster.connect(new ConnectionString(servers.uri())));
        group = new Endpoint(cluster.config(), () -> {});
    }

    @Test
    void smallDocumentsShareACommandAndLargeOnesStillFit() {
        SmallTable table = emptyTableIn("shop");

        table.set(scripts(300, 10));

        assertThat(table.holds(scripts(300, 10))).isTrue();
        Document status = servers.config().primary().admin(new Document("serverStatus", 1));
        assertThat(status.getEmbedded(List.of("metrics", "commands", "applyOps", "total"), Long.class))
                .isBetween(1L, 20L);

        table.set(scripts(3, 6 << 20));

        assertThat(table.holds(scripts(3, 6 << 20))).isTrue();
    }

    /** A new fence asks whether it is current just before its first write, and so after the table was read. */
    @Test
    void aClientMayDeleteWhatIsAboutToBeReplacedOrDeleted() {
        SmallTable clients = emptyTableIn("raced");
        clients.set(scripts(3, 1));
        SmallTable table = new SmallTable(group, clients.name(), new CommandFence(() -> clients.set(scripts(1, 1))));

        table.set(scripts(2, 2));

        assertThat(table.holds(scripts(2, 2))).isTrue();
    }

    private static SmallTable emptyTableIn(String db) {
        SmallTable table = new SmallTable(group, new Name(db, "system.js"), new CommandFence(() -> {}));
        table.create(new BsonDocument());
        return table;
    }

    private static List<BsonDocument> scripts(int count, int bytes) {
        return IntStream.range(0, count)
                .mapToObj(i -> Fields.of("_id", "f" + i, "value", "x".repeat(bytes)))
                .toList();
    }
}
