package cutline.generated;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Budget;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rehearsal, with a shard of 1.3 GB in a process whose heap is a fifth of that. The limits are about a quarter above the
 * counts that were seen, which vary a little with what the caches still hold.
 */
class ShardRehearsalTest {
    private static final Map<String, Integer> MOST_REQUESTS =
            Map.of("sweep", 250, "plan", 750, "get", 190, "survey", 7200, "fold", 8200, "build:2", 650);

    @Test
    void everyReaderIsRightWithinItsRequestsAndTheSmallestHeap(@TempDir Path folder) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:+UseSerialGC",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED"));
        command.addAll(new Budget(288 << 20, 4).jvmOptions());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ShardRehearsal.class.getName()));
        command.addAll(List.of("40000-68-tiny", "30", folder.toString(), "memory"));
        command.addAll(List.of("sweep", "plan", "get", "survey", "fold", "build:2"));
        Path output = folder.resolve("output");

        Process rehearsal = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(rehearsal.waitFor(Duration.ofMinutes(8))).isTrue();
        } finally {
            rehearsal.destroyForcibly();
        }

        String printed = Files.readString(output);
        assertThat(rehearsal.exitValue()).as(printed).isZero();
        assertThat(printed).contains("REWIND of 3,060 documents", "3,060 wrong documents");
        MOST_REQUESTS.forEach((step, most) -> {
            Matcher requests =
                    Pattern.compile("(?m)^" + step + ": (\\d+) requests").matcher(printed);
            assertThat(requests.find()).as(printed).isTrue();
            assertThat(Integer.parseInt(requests.group(1))).as(printed).isLessThan(most);
        });
    }
}
