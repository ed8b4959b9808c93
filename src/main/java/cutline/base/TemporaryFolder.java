package cutline.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where this process keeps its temporary files. */
public final class TemporaryFolder {
    private static final String PROPERTY = "java.io.tmpdir";

    private static volatile Path folder = Path.of(System.getProperty(PROPERTY));

    private TemporaryFolder() {}

    /** Uses {@code preferred} from now on, unless the operator has given the JVM a folder. */
    public static void prefer(Path preferred) {
        if (System.getProperty(PROPERTY).equals("/tmp")) {
            folder = preferred;
        }
    }

    public static Path path() {
        return folder;
    }

    /** 0 if the folder cannot be made. */
    public static long freeBytes() {
        try {
            return Files.getFileStore(Files.createDirectories(folder)).getUsableSpace();
        } catch (IOException unusable) {
            return 0;
        }
    }

    /** Only its owner can read it. The caller deletes it. */
    public static Path newFile(String prefix) throws IOException {
        return Files.createTempFile(Files.createDirectories(folder), prefix, null);
    }
}
