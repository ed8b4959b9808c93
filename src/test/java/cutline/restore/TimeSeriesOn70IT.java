package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Instant;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TimeSeriesOn70IT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aPlainReplicaSetLosesTheOneCreatedSinceAndKeepsTheOther() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1).version("7.0.34"));
        MongoDatabase depot = sandbox.cluster().client().getDatabase("depot");
        createSeries(depot, "kept");
        sandbox.init();
        sandbox.cli().json("backup");
        Restoring cluster = new Restoring(sandbox);
        Snapshot good = cluster.remember();
        createSeries(depot, "later");

        cluster.restore(good);

        assertThat(cluster.judge().compare(good)).isEmpty();
        assertThat(depot.listCollectionNames()).noneMatch(name -> name.contains("staging"));
    }

    private static void createSeries(MongoDatabase database, String name) {
        database.runCommand(new Document("create", name).append("timeseries", new Document("timeField", "at")));
        database.getCollection(name).insertOne(new Document("at", Instant.EPOCH));
    }
}
