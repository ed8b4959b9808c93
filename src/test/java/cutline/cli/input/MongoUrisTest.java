package cutline.cli.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MongoUrisTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "mongodb://db1:27017",
                " db1:27017 ",
                "MongoDB://db1:27017/",
                "mongodb://db1:27017?w=1",
                "db1:27017/?tls=true&tlsInsecure=false"
            })
    void readsAnAddress(String text) {
        assertThat(MongoUris.parse("--cluster", text).getHosts()).containsExactly("db1:27017");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "http://db1",
                "db1:port",
                "mongodb://ann:hunter2/x@db1",
                "ann:hunter2@x@db1",
                "mongodb://ann:hunter2@%2Ftmp%2Fmongodb-27017.sock",
                "ann:hunter2@db1/?tlsCRLFile=revoked.pem",
                "db1/?tlsInsecure=true",
                "db1/?sslPEMKeyPassword=hunter2"
            })
    void refusesOthersWithoutShowingThePassword(String text) {
        assertThatThrownBy(() -> MongoUris.parse("--cluster", text))
                .isInstanceOf(WrongUsage.class)
                .hasMessageContaining("--cluster")
                .hasMessageNotContaining("hunter2");
    }
}
