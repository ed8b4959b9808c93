package cutline.filebuild.sort;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import cutline.base.Parallel;
import java.io.DataInput;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sort of one table's entries. It takes the runs that any {@link SortBuffer}s have made. It proves that none is lost. */
public final class ExternalSort implements AutoCloseable {
    private static final long LEAST_RANGE_BYTES = 2 << 20;
    private static final int RANGES_A_THREAD = 4;
    private static final int ENTRIES_A_STEP = 1 << 16;

    private final Path path;
    private final boolean unique;
    private final SpillFile file;
    private final List<SpilledRun> runs;

    /** What a sort needs to go on in another process. */
    public record Saved(long fileBytes, List<SpilledRun> runs) {
        public static final Saved NOTHING = new Saved(0, List.of());
    }

    /** @param unique whether entries with equal fields must come out in one range */
    public ExternalSort(Path path, boolean unique, Saved saved) {
        this.path = path;
        this.unique = unique;
        this.file = new SpillFile(path, saved.fileBytes());
        this.runs = new ArrayList<>(saved.runs());
    }

    /** Writes the run. It is no part of the sort yet. */
    public SpilledRun place(SortedRun run) {
        SpilledRun placed = file.write(run, file.reserve(run.length()), 0);
        file.syncIfFarBehind();
        return placed;
    }

    /** The same for one that {@link RunTransfer#send} has sent. An {@link IOException} is the fault of the stream or its sender. */
    public SpilledRun place(DataInput sent) throws IOException {
        SpilledRun placed = RunTransfer.receive(sent, file);
        file.syncIfFarBehind();
        return placed;
    }

    public Path path() {
        return path;
    }

    /** Makes runs that this sort has placed part of it. */
    public synchronized void keep(List<SpilledRun> placed) {
        runs.addAll(placed);
    }

    public synchronized long bytes() {
        return runs.stream().mapToLong(SpilledRun::entryBytes).sum();
    }

    /** Syncs the runs that have been kept. */
    public synchronized Saved save() {
        return new Saved(file.sync(), List.copyOf(runs));
    }

    /**
     * Hands key ranges to {@code consumer} on several threads, numbered in key order. No more runs may come.
     *
     * @param memoryBytes for each thread
     * @param step is called now and then in a pass that hands out nothing
     */
    public void merge(int threads, long memoryBytes, Runnable step, ObjIntConsumer<SortedEntries> consumer) {
        if (runs.isEmpty()) {
            return;
        }
        int largestChunk =
                runs.stream().mapToInt(SpilledRun::largestChunk).max().orElseThrow();
        int width = Math.clamp(memoryBytes / Math.max(largestChunk, SpillWriter.CHUNK_BYTES), 2, Integer.MAX_VALUE);
        SpillFile narrowed = null;
        try {
            List<SpilledRun> left = runs;
            for (int pass = 1; left.size() > width; pass++) {
                SpillFile previous = narrowed;
                narrowed = new SpillFile(path.resolveSibling(path.getFileName() + "." + pass), 0);
                left = narrow(previous == null ? file : previous, left, narrowed, width, threads, memoryBytes, step);
                delete(previous);
            }
            int wanted = Math.clamp(bytes() / LEAST_RANGE_BYTES, 1, threads == 1 ? 1 : threads * RANGES_A_THREAD);
            mergeRanges(
                    new MergeRanges(narrowed == null ? file : narrowed, left, wanted), threads, memoryBytes, consumer);
        } finally {
            delete(narrowed);
        }
    }

    /** The file stays, since saved progress may still name it. */
    @Override
    public void close() {
        file.close();
    }

    private void mergeRanges(
            MergeRanges ranges, int threads, long memoryBytes, ObjIntConsumer<SortedEntries> consumer) {
        List<Long> sums =
                Parallel.map(threads, IntStream.range(0, ranges.count()).boxed().toList(), range -> {
                    SortedEntries entries = ranges.open(range, memoryBytes);
                    consumer.accept(entries, range);
                    return entries.sum();
                });
        if (sums.stream().mapToLong(Long::longValue).sum() != sumOf(runs)) {
            throw new DamagedSpill("the entries that came out of " + path + " are not those that went in");
        }
    }

    /** Merges as few runs at a time as will leave {@code width} of them. */
    private List<SpilledRun> narrow(
            SpillFile from,
            List<SpilledRun> many,
            SpillFile to,
            int width,
            int threads,
            long memoryBytes,
            Runnable step) {
        int together = Math.min(width, IntMath.divide(many.size(), width, RoundingMode.CEILING));
        return Parallel.map(threads, Lists.partition(many, together), group -> {
            long entryBytes = group.stream().mapToLong(SpilledRun::entryBytes).sum();
            long start = to.reserve(SpillWriter.mostBytes(entryBytes));
            SpillWriter run = SpillWriter.holdingSome(entryBytes, unique);
            SortedEntries entries = new MergeRanges(from, group, 1).open(0, memoryBytes);
            for (long count = 0; entries.next(); count++) {
                run.add(
                        entries.bytes(),
                        entries.keyAt(),
                        entries.fieldsLength(),
                        entries.keyLength(),
                        entries.end() - entries.keyAt(),
                        entries.shared());
                run.writeIfFull(to, start);
                if (count % ENTRIES_A_STEP == 0) {
                    step.run();
                }
            }
            return to.write(run.finish(sumOf(group)), start, run.written());
        });
    }

    private static long sumOf(List<SpilledRun> some) {
        return some.stream().mapToLong(SpilledRun::sum).sum();
    }

    private static void delete(@Nullable SpillFile file) {
        if (file != null) {
            file.delete();
        }
    }
}
