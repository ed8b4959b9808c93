package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.wiredtiger.swap.MemberFolder;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check raises no false alarm and leaves nothing, on a primary and on a secondary of each release. */
class FormatCheckIT {
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void everyServerWritesAsWeDo(String version, @TempDir Path folder) {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSpec.replicaSet().members(2).version(version), folder)) {
            for (Node member : cluster.members()) {
                try (Connector connector = new Connector(new ConnectionString(member.uri()))) {
                    FormatCheck check =
                            new FormatCheck(connector.direct(member.address()), new MemberFolder(member.dataFolder()));

                    assertThat(check.difference()).isEmpty();
                    assertThat(member.client().getDatabase("local").listCollectionNames())
                            .noneMatch(name -> name.startsWith("cutline"));
                }
            }
        }
    }
}
