package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.SystemClock;
import cutline.kit.Unprivileged;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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

    static final class Measure {
        private Measure() {}

        static void main(String[] folder) {
            MemberSetup setup = new MemberSetup("db1", null, "", "", folder[0], "snappy");
            System.out.println("room: " + new LocalMemberDisk(setup, null, null, new SystemClock()).hasRoomForCopy());
        }
    }
}
