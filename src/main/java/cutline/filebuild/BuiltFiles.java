package cutline.filebuild;

import cutline.base.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A finished build: every file is synced and has been checked. It is saved in the build's folder, last.
 *
 * @param digest equal on all members that built the same documents and index entries, whatever their record ids,
 *     compressors and threads
 * @param collections in the order of the request
 */
public record BuiltFiles(String digest, List<BuiltCollection> collections) {
    /** Empty unless a build in {@code folder} has finished. */
    public static Optional<BuiltFiles> read(Path folder) {
        return new BuildFolder(folder).result();
    }

    /** Cheaper than {@link #read}, which may still find them damaged. */
    public static boolean existIn(Path folder) {
        return Files.exists(recordIn(folder));
    }

    /** The file that holds this record. */
    public static Path recordIn(Path folder) {
        return folder.resolve(BuildFolder.RESULT);
    }

    /** Makes a finished build count as unfinished, until a build has found that it is what was asked for. */
    public static void withdraw(Path folder) {
        DurableFiles.delete(folder.resolve(BuildFolder.RESULT));
    }

    public BuiltCollection collection(String name) {
        return collections.stream()
                .filter(collection -> collection.name().equals(name))
                .findAny()
                .orElseThrow();
    }
}
