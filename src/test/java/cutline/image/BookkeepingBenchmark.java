package cutline.image;

import com.google.common.base.Preconditions;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.LedgerState;
import cutline.archive.Manifest;
import cutline.base.Parallel;
import cutline.chain.Chain;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.inspect.ObjectCheck;
import cutline.past.GroupAt;
import cutline.retention.Sweep;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Runs;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The live heap and the requests of each path that lists a {@link HugeGroup}'s objects. Give it the paths' names, and the
 * JVM {@code -XX:+UseSerialGC -XX:+UseCompactObjectHeaders} and the heap of the process that takes them.
 */
public final class BookkeepingBenchmark {
    private static final int SHARDS = 48;
    private static final int SHARDS_AT_ONCE = 8;
    private static final Duration SAMPLE_EVERY = Duration.ofMillis(250);
    private static final KeyRange COLLECTION = KeyRange.of(Runs.collection(0));

    private final List<Object> kept = new ArrayList<>();
    private final HugeGroup store = new HugeGroup();
    private final Archive archive = new Archive(store);

    private BookkeepingBenchmark() {}

    public static void main(String[] paths) {
        BookkeepingBenchmark benchmark = new BookkeepingBenchmark();
        Stream.of(paths).forEach(benchmark::measure);
    }

    private void measure(String path) {
        long before = liveBytes();
        AtomicLong peak = new AtomicLong(before);
        Thread sampler = Thread.startVirtualThread(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                peak.accumulateAndGet(liveBytes(), Math::max);
                LockSupport.parkNanos(SAMPLE_EVERY.toNanos());
            }
        });
        store.requests.set(0);
        store.bytesRead.set(0);
        kept.add(take(path));
        sampler.interrupt();
        long after = liveBytes();
        kept.clear();
        System.out.printf(
                "%s: peak %d MB, kept %d MB, %,d requests for %d MB%n",
                path,
                (Math.max(peak.get(), after) - before) >> 20,
                (after - before) >> 20,
                store.requests.get(),
                store.bytesRead.get() >> 20);
    }

    private Object take(String path) {
        return switch (path) {
            case "get" -> get();
            case "plan" -> plan();
            case "resume" -> resume();
            case "sweep" -> new Sweep(archive, ModelGroup.PLAIN).find();
            case "base" -> base();
            case "verify" -> verify();
            default -> throw new IllegalArgumentException(path);
        };
    }

    /** The one group stands in for each shard, with nothing shared between them. */
    private List<GroupAt> shards() {
        return Parallel.map(SHARDS_AT_ONCE, Collections.nCopies(SHARDS, ModelGroup.PLAIN), group -> {
            GroupAt shard = new GroupAt(
                    store, archive.group(group, archive.contents()).sourcesAt(HugeGroup.hour(HugeGroup.HOURS)));
            Preconditions.checkState(shard.catalog().size() == 1);
            return shard;
        });
    }

    private Object get() {
        List<GroupAt> shards = shards();
        Parallel.forEach(
                SHARDS,
                shards,
                shard ->
                        Preconditions.checkState(shard.lookup(List.of(Runs.documentKey(0, 777 * HugeGroup.IDS_A_CHUNK)))
                                        .toList()
                                        .size()
                                == 1));
        return shards;
    }

    /** What one shard's agent does in a restore: it reads every catalog, and sizes and opens its own part. */
    private Object plan() {
        List<GroupAt> shards = shards();
        shards.getFirst().estimateBytes(COLLECTION);
        return List.of(shards, shards.getFirst().documents(COLLECTION));
    }

    private Object resume() {
        Chain<ImageState, Chunk> chain = ImageCopy.chain(archive, "new", "g");
        List<RunRef> runs = Committed.read(chain, chain.tail(), () -> {}).runs();
        return List.of(runs, Manifest.encode(runs));
    }

    /** Decides on a new base, and writes the first of its pieces. */
    private Object base() {
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 2, 4000);
        Preconditions.checkState(compactor.writeBase());
        return compactor;
    }

    /** Only the first shard's runs are read, as the others' are the same objects. */
    private Object verify() {
        LedgerState ledger = archive.contents();
        ArchiveView view =
                new ArchiveView(archive, ledger.withGroups(Collections.nCopies(SHARDS_AT_ONCE, ModelGroup.PLAIN)));
        ObjectCheck check = new ObjectCheck((_, _) -> {});
        Preconditions.checkState(
                check.check(view, archive.view().window().spans()).isEmpty());
        return check;
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }
}
