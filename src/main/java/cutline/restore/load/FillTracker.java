package cutline.restore.load;

import cutline.base.Clock;
import cutline.restore.load.FillProgress.Open;
import cutline.restore.steps.Shift;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Hands a group's collections out to its threads, and saves their {@link FillProgress} about once a second. */
final class FillTracker {
    private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

    private final Shift shift;
    private final Clock clock;
    private final int collections;
    private final Map<Integer, Open> open = new TreeMap<>();
    private final Deque<Open> inherited;
    private FillOrder order;
    private int next;
    private long counted;
    private long verified;
    private long verifiedBytes;
    private long expectedBytes;
    private Duration lastSaved;
    private boolean savedAsInserted;

    FillTracker(Shift shift, Clock clock, int collections) {
        FillProgress saved = shift.saved(FillProgress.class).orElse(FillProgress.START);
        this.shift = shift;
        this.clock = clock;
        this.collections = collections;
        this.inherited = new ArrayDeque<>(saved.open());
        this.order = new FillOrder(Objects.requireNonNullElse(saved.first(), List.of()));
        this.next = saved.next();
        this.counted = saved.counted();
        this.verified = saved.verified();
        this.verifiedBytes = saved.bytes();
        this.lastSaved = clock.uptime();
        saved.open().forEach(position -> open.put(position.collection(), position));
    }

    /** Estimates differ between holders, so the order is chosen only if nothing has been saved. */
    synchronized void expect(List<Long> sizes) {
        expectedBytes = sizes.stream().mapToLong(Long::longValue).sum();
        if (next == 0) {
            order = FillOrder.largestFirst(sizes);
        }
    }

    /** What a predecessor left comes first. */
    synchronized Optional<Open> take() {
        if (!inherited.isEmpty()) {
            return Optional.of(inherited.pop());
        }
        if (next == collections) {
            return Optional.empty();
        }
        Open fresh = Open.start(order.at(next++));
        open.put(fresh.collection(), fresh);
        return Optional.of(fresh);
    }

    synchronized void reached(Open position) {
        open.put(position.collection(), position);
        saveIfDue();
    }

    synchronized void inserted(Open position, long weighedCount) {
        counted += weighedCount;
        reached(position);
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
        shift.save(new FillProgress(
                next, List.copyOf(open.values()), savedAsInserted, counted, verified, verifiedBytes, order.first()));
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
        shift.hold().report(done, allInserted() ? done : Math.max(done, expectedBytes));
    }

    private boolean allInserted() {
        return next == collections && open.values().stream().allMatch(Open::inserted);
    }
}
