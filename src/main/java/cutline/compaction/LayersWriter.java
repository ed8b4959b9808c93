package cutline.compaction;

import cutline.archive.Layers;
import cutline.archive.Manifest;
import cutline.base.Failure;
import cutline.chain.ChainWriter;
import cutline.run.Cursor;
import cutline.run.Packing;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One holder's attempt at the layers chain, shared by the threads that merge layers and write bases. */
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
        Upload upload = upload();
        upload.add(() -> sorted, Packing.QUICK);
        return upload.finish(earlier);
    }

    Upload upload() {
        return new Upload();
    }

    /** The runs for one manifest, which several threads may add to. */
    final class Upload {
        private final Queue<RunRef> added = new ConcurrentLinkedQueue<>();
        private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();

        /** An unreadable input stops the other threads between runs, and not in the middle of a write to the chain. */
        Upload add(Supplier<Cursor<Version>> input, Packing packing) {
            try (Cursor<Version> sorted = input.get()) {
                Iterator<RunBytes> runs = RunWriter.cut(sorted, RUN_BYTES, packing);
                while (failure.get() == null && runs.hasNext()) {
                    progressed.run();
                    added.add(chain.put(runs.next()));
                }
            } catch (Failure unreadable) {
                fail(unreadable);
            }
            return this;
        }

        void fail(Failure unreadable) {
            failure.compareAndSet(null, unreadable);
        }

        boolean hasFailed() {
            return failure.get() != null;
        }

        /** For many threads, which would use up the usual slots faster than a link reserves more. */
        void reserveByDemand() {
            chain.reserveByDemand();
        }

        Written finish(List<RunRef> earlier) {
            List<String> objects = added.stream().map(RunRef::object).collect(Collectors.toCollection(ArrayList::new));
            Failure unreadable = failure.get();
            if (unreadable != null) {
                // Committed but named by nothing, the runs become garbage instead of staying reserved.
                commit(UnaryOperator.identity(), objects);
                throw unreadable;
            }
            List<RunRef> runs = Stream.concat(earlier.stream(), added.stream()).toList();
            objects.add(chain.put(Manifest.encode(runs)));
            return new Written(objects.getLast(), runs, objects);
        }
    }

    /** Appends a link, unless there is nothing to record. */
    synchronized void commit(UnaryOperator<Layers> change, List<String> objects) {
        Layers changed = change.apply(state());
        if (!objects.isEmpty() || !changed.equals(state())) {
            chain.commitChecked(changed, objects);
        }
    }
}
