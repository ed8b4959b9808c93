package cutline.compaction;

import cutline.archive.Layers;
import cutline.archive.Manifest;
import cutline.base.Failure;
import cutline.chain.ChainWriter;
import cutline.run.Cursor;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** One holder's turn on the layers chain, shared by the threads that merge layers and write bases. */
public final class LayersWriter {
    private static final long RUN_BYTES = 32 << 20;

    private final ChainWriter<Layers, RunRef> chain;
    private final Runnable progressed;

    /** A manifest, and the objects that its writing added to the store and that have yet to be committed. */
    record Written(String manifest, List<RunRef> runs, List<String> objects) {}

    /** {@code progressed} is called often while runs are written, and may throw to stop the work. */
    public LayersWriter(ChainWriter<Layers, RunRef> chain, Runnable progressed) {
        this.chain = chain;
        this.progressed = progressed;
    }

    Layers state() {
        return chain.state();
    }

    /** Stores {@code sorted} as runs, and a manifest of {@code earlier} followed by those. It closes the cursor. */
    Written write(List<RunRef> earlier, Cursor<Version> sorted) {
        List<RunRef> runs = new ArrayList<>(earlier);
        List<String> objects = new ArrayList<>();
        try (sorted) {
            RunWriter.cut(sorted, RUN_BYTES).forEachRemaining(run -> {
                progressed.run();
                runs.add(chain.put(run));
                objects.add(runs.getLast().object());
            });
        } catch (Failure unreadable) {
            // Committed but named by nothing, the runs become garbage instead of staying reserved.
            commit(UnaryOperator.identity(), objects);
            throw unreadable;
        }
        objects.add(chain.put(Manifest.encode(runs)));
        return new Written(objects.getLast(), runs, objects);
    }

    /** Appends a link, unless there is nothing to record. */
    synchronized void commit(UnaryOperator<Layers> change, List<String> objects) {
        Layers changed = change.apply(state());
        if (!objects.isEmpty() || !changed.equals(state())) {
            chain.commit(changed, List.of(), objects);
        }
    }
}
