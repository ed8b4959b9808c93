package cutline.store;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** By default an NFS client goes by what it has cached of a folder for up to a minute, and would miss another host's writes. */
final class NfsMount {
    static final Path TABLE = Path.of("/proc/self/mounts");
    static final String NEEDED = "lookupcache=none,actimeo=0";

    private NfsMount() {}

    /** The mount point of {@code folder}, a real path, if it is such a mount. {@code table} has the lines of {@link #TABLE}. */
    static Optional<Path> thatCaches(Path folder, List<String> table) {
        // A later mount covers the earlier ones.
        for (String line : table.reversed()) {
            List<String> fields = Splitter.on(' ').splitToList(line);
            Path point = Path.of(fields.get(1).translateEscapes());
            if (folder.startsWith(point) && (point.getParent() != null || isNfs(fields))) {
                List<String> options = Splitter.on(',').splitToList(fields.get(3));
                boolean fresh = options.contains("lookupcache=none") && options.contains("acdirmax=0");
                return isNfs(fields) && !fresh ? Optional.of(point) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    private static boolean isNfs(List<String> fields) {
        return fields.get(2).matches("nfs\\d?");
    }
}
