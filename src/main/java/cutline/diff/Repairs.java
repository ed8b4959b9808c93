package cutline.diff;

import cutline.base.Budget;
import cutline.run.Cursor;
import cutline.run.Sorter;
import java.util.function.Consumer;

/** Any number of findings, kept in key order in local temporary files. Threads may add side by side. */
final class Repairs implements AutoCloseable {
    static final long MEMORY_BYTES = Budget.shareOfProcess(18);

    private final Sorter sorter = new Sorter(MEMORY_BYTES);

    synchronized void add(SpilledRepair finding) {
        sorter.add(finding.pack());
    }

    /** Leaves none behind. */
    synchronized Cursor<SpilledRepair> take() {
        return sorter.sorted().map(SpilledRepair::unpack);
    }

    /** Keeps them all, unless {@code visitor} throws. */
    void visit(Consumer<SpilledRepair> visitor) {
        try (Cursor<SpilledRepair> all = take()) {
            all.forEachRemaining(finding -> {
                add(finding);
                visitor.accept(finding);
            });
        }
    }

    @Override
    public synchronized void close() {
        sorter.close();
    }
}
