package cutline.copy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import cutline.base.Budget;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.run.StoredRun;
import cutline.store.LargeTransfers;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Copies runs side by side, within a share of memory. Each is checked on the way, so damage does not spread. */
final class Transfers implements AutoCloseable {
    private static final int QUEUED_BY_A_CALLER = 1024;
    /** A run is held as it was fetched, decrypted, and encrypted again. */
    private static final int MEMORY_KB = Math.toIntExact(Budget.shareOfProcess(6) >> 10);

    private final ObjectStore source;
    private final ObjectStore copy;
    private final BiConsumer<Long, Long> onProgress;
    private final ExecutorService pool = Executors.newFixedThreadPool(
            ObjectStore.SIDE_BY_SIDE_CALLS, Thread.ofPlatform().daemon().factory());
    private final Semaphore memory = new Semaphore(MEMORY_KB, true);
    private final LargeTransfers sourceReads = new LargeTransfers(new SystemClock());
    private final LargeTransfers testReads = new LargeTransfers(new SystemClock());
    private final AtomicLong objects = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong bytesFound = new AtomicLong();

    record Run(String key, long bytes) {}

    /** @param onProgress gets the bytes copied, and those found to need it so far */
    Transfers(ObjectStore source, ObjectStore copy, BiConsumer<Long, Long> onProgress) {
        this.source = source;
        this.copy = copy;
        this.onProgress = onProgress;
    }

    /** Returns the keys of those that are missing or damaged in the source. */
    List<String> copy(Collection<Run> runs) {
        bytesFound.addAndGet(runs.stream().mapToLong(Run::bytes).sum());
        return Lists.partition(List.copyOf(runs), QUEUED_BY_A_CALLER).stream()
                .flatMap(some -> start(some).stream())
                .flatMap(transfer -> Parallel.await(transfer).stream())
                .toList();
    }

    /** The keys of the objects that pass {@code test}, which may read them whole. */
    List<String> filter(List<ObjectStore.Listed> objects, Predicate<String> test) {
        List<Future<Optional<String>>> tests = objects.stream()
                .map(object -> pool.submit(() -> holding(
                        object.size(),
                        () -> inTurn(
                                testReads,
                                object.size(),
                                () -> Optional.of(object.key()).filter(test)))))
                .toList();
        return tests.stream().flatMap(each -> Parallel.await(each).stream()).toList();
    }

    /** For an object that the caller has checked. */
    void put(String key, byte[] content) {
        if (copy.putIfAbsent(key, content)) {
            objects.incrementAndGet();
        }
    }

    long objects() {
        return objects.get();
    }

    long bytes() {
        return bytes.get();
    }

    @Override
    public void close() {
        pool.shutdownNow();
        pool.close();
    }

    private List<Future<Optional<String>>> start(List<Run> runs) {
        return runs.stream()
                .map(run -> pool.submit(() -> holding(run.bytes(), () -> transfer(run))))
                .toList();
    }

    private <T> T holding(long size, Supplier<T> work) throws InterruptedException {
        int kilobytes = Math.clamp(size >> 10, 1, MEMORY_KB);
        memory.acquire(kilobytes);
        try {
            return work.get();
        } finally {
            memory.release(kilobytes);
        }
    }

    /** A store cannot give turns to whole reads, as it does not know their length. */
    private static <T> T inTurn(LargeTransfers link, long size, Supplier<T> read) {
        return link.inTurn(Ints.saturatedCast(size), read);
    }

    private Optional<String> transfer(Run run) {
        try {
            put(run.key(), source.reread(() -> read(run)));
            onProgress.accept(bytes.addAndGet(run.bytes()), bytesFound.get());
            return Optional.empty();
        } catch (Damaged | MissingObject unreadable) {
            bytesFound.addAndGet(-run.bytes());
            return Optional.of(run.key());
        }
    }

    private byte[] read(Run run) {
        byte[] content = inTurn(sourceReads, run.bytes(), () -> source.require(run.key()));
        if (content.length != run.bytes()) {
            throw new Damaged(run.key(), "its length is not what its manifest says");
        }
        StoredRun.of(run.key(), content).checkSums();
        return content;
    }
}
