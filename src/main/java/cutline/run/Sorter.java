package cutline.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Sorts any number of versions. What exceeds the memory budget goes to local temporary files. */
public final class Sorter implements AutoCloseable {
    /** The objects and array headers around one version's bytes. */
    private static final int OVERHEAD_BYTES = 120;

    private final long memoryBytes;
    private final Spills spills = new Spills();
    private List<Version> held = new ArrayList<>();
    private long heldBytes;

    public Sorter(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    public void add(Version version) {
        held.add(version);
        heldBytes += OVERHEAD_BYTES + version.key().bytes().length + version.body().length;
        if (heldBytes > memoryBytes) {
            spills.add(takeHeld());
        }
    }

    /** Everything added so far, without exact duplicates. The sorter is then empty, and can be used again. */
    public Cursor<Version> sorted() {
        return Cursor.merge(List.of(spills.merged(), takeHeld()));
    }

    private Cursor<Version> takeHeld() {
        List<Version> versions = held;
        held = new ArrayList<>();
        heldBytes = 0;
        versions.sort(Comparator.naturalOrder());
        return Cursor.of(versions);
    }

    /** Drops what has not been taken with {@link #sorted}. */
    @Override
    public void close() {
        spills.close();
    }
}
