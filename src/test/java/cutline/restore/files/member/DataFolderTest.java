package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.SystemClock;
import cutline.filebuild.BuiltFiles;
import cutline.kit.Unprivileged;
import cutline.restore.files.member.MemberDisk.Freshness;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path data;

    @Test
    void aFolderThatTheAgentMayNotReadDoesNotStopItMeasuringTheRest() throws Exception {
        Files.createDirectory(data.resolve("lost+found"), PosixFilePermissions.asFileAttribute(Set.of()));

        assertThat(Unprivileged.run(Measure.class, data)).containsExactly("room: true");
    }

    @Test
    void aServersFolderIsFoundWhateverItsWorkingFolder() throws IOException {
        try (OutputStream _ = Files.newOutputStream(data.resolve("mongod.lock"))) {
            assertThat(MemberInspection.folderLockedBy(ProcessHandle.current().pid()))
                    .contains(data.toRealPath());
        }
    }

    @Test
    void aJournalOnAVolumeThatTheAgentLacksIsRefused() throws IOException {
        Path journal = Files.createDirectory(data.resolve("journal"));

        assertThatThrownBy(() -> MemberInspection.requireJournal(journal)).hasMessageContaining("a volume of its own");

        Files.createFile(journal.resolve("WiredTigerLog.0000000001"));
        MemberInspection.requireJournal(journal);
    }

    @Test
    void builtFilesAreFreshUntilTheyHaveWaitedOrBeenTouched() throws IOException {
        Duration goodFor = Duration.ofMinutes(10);
        Path table = Files.createFile(data.resolve("0.wt"));
        FileTime written = Files.getLastModifiedTime(table);
        FileTime built = Files.getLastModifiedTime(Files.createFile(BuiltFiles.recordIn(data)));
        Instant now = built.toInstant();
        assertThat(BuiltFilesCheck.freshness(data, now, goodFor)).isEqualTo(Freshness.FRESH);
        assertThat(BuiltFilesCheck.freshness(data, now.plus(Duration.ofHours(1)), goodFor))
                .isEqualTo(Freshness.DOUBTFUL);

        do {
            Files.setLastModifiedTime(Files.write(table, new byte[1]), written);
        } while (((FileTime) Files.getAttribute(table, "unix:ctime")).compareTo(built) <= 0);

        assertThat(BuiltFilesCheck.freshness(data, now, goodFor)).isEqualTo(Freshness.DOUBTFUL);
    }

    static final class Measure {
        private Measure() {}

        static void main(String[] folder) {
            MemberSetup setup = new MemberSetup("db1", null, "", "", folder[0], "snappy");
            System.out.println(
                    "room: " + new LocalMemberDisk(setup, null, null, null, null, new SystemClock()).hasRoomForCopy());
        }
    }
}
