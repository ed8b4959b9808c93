package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.base.SystemClock;
import cutline.control.Event;
import cutline.control.Table;
import cutline.control.TableContract;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real table, through a router as the command line reaches it. */
class MongoTableIT extends TableContract {
    private static LocalCluster servers;
    private static Cluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        servers = LocalCluster.start(ClusterSpec.sharded(1), folder);
        cluster = Cluster.connect(new ConnectionString(servers.uri()));
    }

    @AfterAll
    static void stop() {
        cluster.close();
        servers.close();
    }

    @Override
    protected Table table() {
        return cluster.control().table();
    }

    @Override
    protected void pass(Duration time) {
        new SystemClock().sleep(time);
    }

    @Test
    void eventsCarryTheDatabasesTime() {
        Instant before = Instant.now().minusSeconds(1);
        cluster.control().cappedTables().post("job", "host", "something happened");

        Event event = cluster.control().cappedTables().events().getLast();
        assertThat(event.message()).isEqualTo("something happened");
        assertThat(event.at()).isBetween(before, Instant.now());
    }
}
