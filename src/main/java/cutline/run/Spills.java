package cutline.run;

import java.util.ArrayList;
import java.util.List;

/** Collects any number of sorted streams in local files, and merges them in passes that each fit a memory budget. */
public final class Spills implements AutoCloseable {
    /** What one merge may hold in blocks and buffers. Two inputs are always allowed, however large their documents. */
    static final long MERGE_BYTES = 12 << 20;

    /** A file at level n has been through n merges. */
    private final List<List<Spill>> levels = new ArrayList<>();

    /** Drains and closes {@code sorted}. Several threads may add at once. */
    public void add(Cursor<Version> sorted) {
        add(0, Spill.of(sorted));
    }

    /** Everything added so far. The cursor takes over the files. */
    public Cursor<Version> merged() {
        return Cursor.merge(takeFiles());
    }

    /** Few enough to be merged at once, for a caller that has a merge of its own. */
    List<Cursor<Version>> takeFiles() {
        for (int level = 0; level < levels.size() - 1 && isFull(all()); level++) {
            promote(level);
        }
        List<Spill> all = all();
        levels.clear();
        return List.copyOf(all);
    }

    /** What merging the files would hold in memory. */
    long memory() {
        return all().stream().mapToLong(Spill::memory).sum();
    }

    private synchronized void add(int level, Spill spill) {
        if (level == levels.size()) {
            levels.add(new ArrayList<>());
        }
        levels.get(level).add(spill);
        if (isFull(levels.get(level))) {
            promote(level);
        }
    }

    private void promote(int level) {
        List<Spill> files = levels.set(level, new ArrayList<>());
        if (!files.isEmpty()) {
            add(level + 1, files.size() == 1 ? files.getFirst() : Spill.of(Cursor.merge(files)));
        }
    }

    private static boolean isFull(List<Spill> files) {
        return files.size() > 1 && files.stream().mapToLong(Spill::memory).sum() > MERGE_BYTES;
    }

    private List<Spill> all() {
        return levels.stream().flatMap(List::stream).toList();
    }

    @Override
    public synchronized void close() {
        all().forEach(Spill::close);
        levels.clear();
    }
}
