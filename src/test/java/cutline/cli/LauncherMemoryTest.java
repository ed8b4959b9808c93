package cutline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code bin/cutline} makes of a machine of 64 GiB, with one control group's limit. */
class LauncherMemoryTest {
    private static final String PRINT_GIBIBYTES = """
            set -euo pipefail
            eval "$(sed -n '/^read_memory() {$/,/^}$/p' bin/cutline)"
            read_memory "$0"
            echo $((machine_kb >> 20)) $((limit_kb >> 20))
            """;

    @TempDir
    Path top;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0::/                    | memory.max                       | max                 | 64 64
            0::/                    | memory.max                       | 2147483648          | 2 2
            4:memory:/docker/abc    | memory/memory.limit_in_bytes     | 2147483648          | 2 2
            4:memory:/              | memory/memory.limit_in_bytes     | 9223372036854771712 | 64 64
            0::/pods/one/agent      | pods/one/memory.max              | 2147483648          | 64 2
            4:cpu,memory:/pods/one  | memory/pods/memory.limit_in_bytes | 2147483648         | 64 2
            0::/pods/one            | pods/two/memory.max              | 2147483648          | 64 64
            4:cpu:/pods             | memory/pods/memory.limit_in_bytes | 2147483648         | 64 64
            """)
    void itFindsTheContainerAndTheTightestLimit(String group, String file, String limit, String expected)
            throws IOException {
        write("proc/meminfo", "MemTotal:       67108864 kB");
        write("proc/self/cgroup", group);
        write("sys/fs/cgroup/" + file, limit);

        Process shell = new ProcessBuilder("bash", "-c", PRINT_GIBIBYTES, top.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8).strip())
                .isEqualTo(expected);
    }

    private void write(String name, String line) throws IOException {
        Path file = top.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, line + "\n");
    }
}
