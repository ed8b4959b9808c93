package cutline.restore.staging;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Sealing;
import cutline.restore.protocol.TaskRun;
import cutline.restore.staging.FillProgress.Open;
import cutline.restore.staging.FillProgress.Swept;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hands a group's collections out to its threads, and saves their {@link FillProgress} about once a second. */
final class FillTracker {
    private static final Duration SAVE_EVERY = Duration.ofSeconds(1);
    private static final int MOST_IN_A_BATCH = 16;

    private final TaskRun taskRun;
    private final Clock clock;
    private final Sealing sealing;
    private final int collections;
    private final Map<Integer, Open> open = new TreeMap<>();
    private final Deque<Open> inherited;
    private final boolean inStoreOrder;
    private FillOrder order;
    private List<Long> sizes = List.of();
    private int next;
    private long counted;
    private long verified;
    private long verifiedBytes;
    private long expectedBytes;
    private @Nullable Swept swept;
    private Duration lastSaved;
    private boolean savedAsInserted;

    FillTracker(TaskRun taskRun, Clock clock, Sealing sealing, int collections, BooleanSupplier mayReorder) {
        FillProgress saved = taskRun.saved(FillProgress.class).orElse(FillProgress.START);
        this.inStoreOrder = saved.next() == 0 ? mayReorder.getAsBoolean() : Boolean.TRUE.equals(saved.inStoreOrder());
        this.taskRun = taskRun;
        this.clock = clock;
        this.sealing = sealing;
        this.collections = collections;
        this.inherited = new ArrayDeque<>(saved.positions(sealing));
        this.order = new FillOrder(Objects.requireNonNullElse(saved.first(), List.of()));
        this.next = saved.next();
        this.counted = saved.counted();
        this.verified = saved.verified();
        this.verifiedBytes = saved.bytes();
        this.swept = saved.swept();
        this.lastSaved = clock.uptime();
        inherited.forEach(position -> open.put(position.collection(), position));
    }

    /** How the collections are numbered. It stays as the first holder has chosen. */
    boolean isInStoreOrder() {
        return inStoreOrder;
    }

    /** Estimates differ between holders, so the order is chosen only if nothing has been saved. */
    synchronized void expect(List<Long> sizes) {
        this.sizes = sizes;
        expectedBytes = sizes.stream().mapToLong(Long::longValue).sum();
        if (next == 0) {
            order = FillOrder.largestFirst(sizes);
        }
    }

    /** The collections that earlier holders have verified. Ask before the first {@link #take}. */
    synchronized List<Integer> alreadyVerified() {
        return IntStream.range(0, next)
                .mapToObj(order::at)
                .filter(collection -> !open.containsKey(collection))
                .toList();
    }

    synchronized @Nullable ClusterTime sweptTo() {
        return swept == null ? null : swept.to();
    }

    /** What a predecessor left comes first, and alone. Otherwise one large collection, or several small ones. Empty at the end. */
    synchronized List<Open> take(int threads) {
        if (!inherited.isEmpty()) {
            return List.of(inherited.pop());
        }
        // The last ones are shared among all threads.
        int most = Math.clamp((collections - next) / threads, 1, MOST_IN_A_BATCH);
        List<Open> taken = new ArrayList<>();
        for (long bytes = 0; next < collections && taken.size() < most; next++) {
            int collection = order.at(next);
            bytes += sizes.get(collection);
            if (!taken.isEmpty() && bytes >= FillLimits.SMALL_BYTES) {
                break;
            }
            taken.add(Open.start(collection));
            open.put(collection, taken.getLast());
        }
        return taken;
    }

    synchronized void reached(Open position) {
        open.put(position.collection(), position);
        saveIfDue();
    }

    synchronized void inserted(Open position, long weighedCount) {
        counted += weighedCount;
        reached(position);
    }

    /** Call it before {@link #verified}, so that no saved sweep is older than a verified collection's inserts. */
    synchronized void swept(@Nullable Swept latest) {
        swept = latest;
        saveIfDue();
    }

    synchronized void verified(Open position, long marks) {
        open.remove(position.collection());
        verified += marks;
        verifiedBytes += position.fingerprint().bytes();
        saveIfDue();
    }

    synchronized void save() {
        savedAsInserted = allInserted();
        report();
        taskRun.save(new FillProgress(
                        next,
                        List.copyOf(open.values()),
                        savedAsInserted,
                        counted,
                        verified,
                        verifiedBytes,
                        order.first(),
                        inStoreOrder ? true : null,
                        swept,
                        null)
                .withKeysSealed(sealing));
        lastSaved = clock.uptime();
    }

    private void saveIfDue() {
        report();
        if (clock.since(lastSaved).compareTo(SAVE_EVERY) >= 0 || allInserted() != savedAsInserted) {
            save();
        }
    }

    private void report() {
        long done = verifiedBytes
                + open.values().stream()
                        .mapToLong(position -> position.fingerprint().bytes())
                        .sum();
        taskRun.heldLease().report(done, allInserted() ? done : Math.max(done, expectedBytes));
    }

    private boolean allInserted() {
        return next == collections && open.values().stream().allMatch(Open::inserted);
    }
}
