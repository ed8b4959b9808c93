package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteMarkTest {
    @TempDir
    Path root;

    private String original;

    @BeforeEach
    void aMachineWithOneCard() throws IOException {
        write("sys/class/net/eth0/device", "");
        write("sys/class/net/eth0/address", "02:00:00:00:00:01");
        original = SiteMark.of(root, "token");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sys/class/net/eth0/address", "var/run/secrets/kubernetes.io/serviceaccount/namespace"})
    void anotherCardOrNamespaceIsAnotherSite(String file) throws IOException {
        write(file, "other");

        assertThat(SiteMark.of(root, "token")).isNotEqualTo(original);
    }

    @Test
    void soIsAnotherStateFolder() {
        assertThat(SiteMark.of(root, "other")).isNotEqualTo(original);
    }

    @Test
    void aContainersInterfaceIsNot() throws IOException {
        write("sys/class/net/veth7/address", "02:00:00:00:00:02");

        assertThat(SiteMark.of(root, "token")).isEqualTo(original);
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(root.resolve(file).getParent());
        Files.writeString(root.resolve(file), text);
    }
}
