package cutline.tools.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FleetScriptTest {
    @Test
    void theFileThatTheGatewayDeletesAtItsEndIsAmongItsLogs(@TempDir Path folder)
            throws IOException, InterruptedException {
        Path plan = Files.writeString(folder.resolve("plan"), "gateway gateway - 127.0.0.1 15000\n");
        Path data = folder.resolve("data");
        Path logs = folder.resolve("logs");
        ProcessBuilder up = new ProcessBuilder(
                "scripts/fleet", "up", plan.toString(), "127.0.0.1", data.toString(), logs.toString(), "nothing");
        up.redirectErrorStream(true).redirectOutput(folder.resolve("output").toFile());

        assertThat(up.start().waitFor()).isZero();

        assertThat(Files.readAllLines(data.resolve("gateway.conf")))
                .filteredOn(line -> line.startsWith("pid "))
                .singleElement()
                .asString()
                .matches("pid [^/]+;");
    }
}
