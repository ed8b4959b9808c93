package cutline.index;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The paths at which a wildcard index has met an array, with a character for each byte. Each needs one entry. Thread-safe. */
public final class ArrayPaths {
    /** Documents whose field names are data could make any number. */
    private static final int MOST_BYTES = 1 << 20;

    private final Set<String> paths = new HashSet<>();
    private long bytes;

    /** Returns whether it is new. */
    public synchronized boolean add(String path) {
        if (paths.contains(path)) {
            return false;
        }
        bytes += path.length();
        if (bytes > MOST_BYTES) {
            throw new NotWritable("an array at one more path than a wildcard index is written with");
        }
        return paths.add(path);
    }

    public synchronized List<String> all() {
        return List.copyOf(paths);
    }
}
