package cutline.lab.sandbox;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import cutline.base.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** File operations without the checked exception. */
public final class Folders {
    private Folders() {}

    public static Path create(Path folder) {
        return Io.get(() -> Files.createDirectories(folder));
    }

    public static Path createTemporary(Path parent, String prefix) {
        return Io.get(() -> Files.createTempDirectory(create(parent), prefix));
    }

    public static void delete(Path folder) {
        try {
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static String read(Path file) {
        return Io.get(() -> MoreFiles.asCharSource(file, StandardCharsets.UTF_8).read());
    }

    public static Path write(Path file, String text) {
        return Io.get(() -> Files.writeString(file, text));
    }
}
