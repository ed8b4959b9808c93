package cutline.wiredtiger.swap;

import com.google.common.io.MoreFiles;
import cutline.wiredtiger.swap.FolderChange.FileMove;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prepares to give an empty member the files of another server, which has stopped cleanly and has the same layout. */
final class Seeding {
    private static final String FILES = "{*.wt,WiredTiger,WiredTiger.*,WiredTigerLog.*}";

    private Seeding() {}

    /** A file with a namesake is replaced and not set aside, as a repeat could not tell the two apart. */
    static FolderChange prepare(Path data, FolderState state, Path seed, Path work) throws IOException {
        PathMatcher isTaken = seed.getFileSystem().getPathMatcher("glob:" + FILES);
        List<FileMove> arrivals = new ArrayList<>();
        for (Path from : MoreFiles.fileTraverser().breadthFirst(seed)) {
            if (Files.isRegularFile(from) && isTaken.matches(from.getFileName())) {
                Path to = data.resolve(seed.relativize(from));
                createParents(data, to);
                ServerFiles.makeLike(from, data.resolve(ServerFiles.STORAGE));
                arrivals.add(FileMove.of(data, from, to));
            }
        }

        Set<String> replaced = arrivals.stream().map(FileMove::to).collect(Collectors.toSet());
        Stream<FileMove> departures = SettingAside.prepare(data, state, work).moves().stream()
                .filter(move -> !replaced.contains(move.from()));
        return new FolderChange(Stream.concat(departures, arrivals.stream()).toList(), true);
    }

    private static void createParents(Path data, Path file) throws IOException {
        Path folder = file.resolveSibling("").normalize();
        if (!Files.isDirectory(folder)) {
            createParents(data, folder);
            ServerFiles.makeLike(Files.createDirectory(folder), data);
        }
    }
}
