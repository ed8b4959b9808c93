package cutline.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.SystemClock;
import cutline.control.ManualClock;
import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With scripts for a {@code mongod} that cannot start. A scratch folder changes its JVM's temporary folder, so this has its own. */
class PrivateServerIT {
    @TempDir
    Path dir;

    @Test
    void oneThatExitsGivesItsCause() {
        assertThatThrownBy(() -> start("echo 'pthread_create failed'; exit 14", new SystemClock()))
                .isInstanceOf(Failure.class)
                .hasMessageContainingAll("status 14", "pthread_create failed");
    }

    @Test
    void oneThatHangsWithNoTablesToOpenIsSoonGivenUp() {
        ManualClock clock = new ManualClock();

        assertThatThrownBy(() -> start("exec sleep 3600", clock))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("did not start");
        assertThat(clock.uptime()).isLessThan(Duration.ofMinutes(3));
    }

    private void start(String script, Clock clock) {
        Path mongod = Folders.write(
                dir.resolve("mongod"),
                "#!/bin/sh\n[ \"$1\" = --version ] && echo 'db version v8.0.23' && exit\n" + script + "\n");
        assertThat(mongod.toFile().setExecutable(true)).isTrue();
        try (ScratchFolder folder = ScratchFolder.claim(dir.resolve("scratch"))) {
            PrivateServer.started(folder, MongodProgram.at(mongod.toString()), clock);
        }
    }
}
