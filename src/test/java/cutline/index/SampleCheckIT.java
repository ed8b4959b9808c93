package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Connector;
import cutline.mongo.RawCursor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check before a restore raises no false alarm, on any server, with the least role. */
class SampleCheckIT {
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void everyServerAgreesOnEdgeCasesAndOddSamples(String version, @TempDir Path folder) {
        ClusterSpec shape = ClusterSpec.replicaSet().members(1).version(version).leastRolesByDefault();
        try (LocalCluster cluster = LocalCluster.start(shape, folder);
                Connector connector = new Connector(new ConnectionString(cluster.uri()))) {
            List<byte[]> answers = new ArrayList<>();
            SampleCheck check = new SampleCheck(command -> {
                answers.clear();
                try (RawCursor cursor = connector.asGiven().open("admin", command)) {
                    cursor.forEach(answers::add);
                }
                return answers;
            });
            List<byte[]> documents = KeyCases.documents(1, 1000);
            for (BsonDocument spec : KeyCases.SPECS) {
                assertThat(check.whyNot(spec, KeyCases.writable(spec, documents)))
                        .as("%s", spec)
                        .isEmpty();
                assertThat(answers).as("%s", spec).isNotEmpty();
            }
        }
    }
}
