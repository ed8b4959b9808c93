package cutline.store.server;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Unprivileged;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadableFolderTest {
    @Test
    void itIsNotTakenForAnEmptyOne(@TempDir Path bucket) throws IOException {
        Files.createDirectory(bucket.resolve("groups"), PosixFilePermissions.asFileAttribute(Set.of()));

        assertThat(Unprivileged.run(Read.class, bucket)).containsExactly("listing denied", "object denied");
    }

    static final class Read {
        private Read() {}

        static void main(String[] folder) throws IOException {
            Path bucket = Path.of(folder[0]);
            try {
                new BucketListing(bucket, Map.of("list-type", "2", "prefix", "groups/a/log/")).page();
            } catch (AccessDeniedException _) {
                System.out.println("listing denied");
            }
            try {
                new DataFolder(bucket).open(bucket.resolve("groups/a/log/1")).close();
            } catch (AccessDeniedException _) {
                System.out.println("object denied");
            }
        }
    }
}
