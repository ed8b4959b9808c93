package cutline.wiredtiger.swap;

import com.google.common.io.MoreFiles;
import cutline.wiredtiger.swap.FolderChange.FileMove;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Prepares to move a member's data into a subfolder, with the same layout. It takes only the storage engine's files, since
 * a key file or a log may lie beside them, and leaves every folder, since one may be a mount point.
 */
final class SettingAside {
    /** A database's folder, and in it one for collections and one for indexes. */
    private static final int SUBFOLDER_LEVELS = 2;

    private SettingAside() {}

    static FolderChange prepare(Path data, FolderState state, Path work) throws IOException {
        NavigableSet<Path> files = new TreeSet<>();
        state.files().stream().map(data::resolve).filter(Files::exists).forEach(files::add);
        addMatching(data, "{*.wt,WiredTiger,WiredTiger.*}", files);
        if (state.files().stream().anyMatch(file -> file.contains("/"))) {
            addTablesBelow(data, SUBFOLDER_LEVELS, files);
        }
        addMatching(data.resolve(ServerFiles.JOURNAL), "WiredTiger*", files);
        List<FileMove> moves = new ArrayList<>();
        for (Path file : files) {
            Path aside = work;
            for (Path name : data.relativize(file)) {
                // One level at a time, so that a work folder that has gone is not made again.
                if (!Files.isDirectory(aside)) {
                    Files.createDirectory(aside);
                }
                aside = aside.resolve(name);
            }
            moves.add(FileMove.of(data, file, aside));
        }
        return new FolderChange(moves, false);
    }

    /** The checkpoint lacks the tables that were made since. A folder with metadata of its own is somebody's copy. */
    private static void addTablesBelow(Path parent, int levels, NavigableSet<Path> files) throws IOException {
        for (Path folder : levels == 0 ? List.<Path>of() : MoreFiles.listFiles(parent)) {
            if (Files.isDirectory(folder)
                    && Files.isReadable(folder)
                    && !folder.getFileName().toString().startsWith("cutline.")
                    && Files.notExists(folder.resolve(ServerFiles.METADATA))) {
                addMatching(folder, "*.wt", files);
                addTablesBelow(folder, levels - 1, files);
            }
        }
    }

    private static void addMatching(Path folder, String glob, NavigableSet<Path> files) throws IOException {
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> matching = Files.newDirectoryStream(folder, glob)) {
                matching.forEach(files::add);
            }
        }
    }
}
