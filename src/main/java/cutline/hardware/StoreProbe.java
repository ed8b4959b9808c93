package cutline.hardware;

import com.google.common.collect.Comparators;
import cutline.base.Budget;
import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Reads ranges of one folder's large objects as fast as it can, and writes nothing. Every member times the same moment after
 * the request, so each finds its share of the store. One of each group then goes on alone, and finds what its link carries.
 */
public final class StoreProbe {
    /** From the request until the moment that all time. Members take different times to hear it and to open the store. */
    private static final Duration LEAD = Duration.ofSeconds(3);
    /** For the connections and the compiler. A member that cannot have this within the lead is late. */
    private static final Duration LEAST_WARMING = Duration.ofSeconds(1);

    private static final Duration WINDOW = Duration.ofMillis(1500);
    /** So that the others' last requests have ended, and their windows too if they were a little late. */
    private static final Duration SLACK = Duration.ofMillis(500);

    /** The link is judged by its best second, so that a pause of the process or of the store does not count. */
    private static final Duration BEST = Duration.ofSeconds(1);

    /** From the request. */
    public static final Duration TIME = LEAD.plus(WINDOW.multipliedBy(2)).plus(SLACK.multipliedBy(3));

    private static final int LEAST_OBJECT_BYTES = 1 << 20;
    /** Less would show only a cache. */
    private static final long LEAST_BYTES = 16L << 20;

    private static final int FIRST_READ_BYTES = 64 << 10;
    private static final int LARGEST_READ_BYTES = 4 << 20;
    /** Reads grow while they take less than this beyond the round trip, so that those of a slow store still end in time. */
    private static final Duration QUICK_READ = Duration.ofMillis(150);

    private static final int MOST_STREAMS = 48;
    private static final int HEAP_FOR_EACH_BYTE_READ = 8;

    /** @param keptProcessBusy then a first probe may show only how slow the client is before it has been compiled */
    public record Found(StoreRates rates, boolean keptProcessBusy) {}

    private final ObjectStore store;
    private final Clock clock;
    private final List<Listed> objects;
    private final TimedRequests requests = new TimedRequests();
    private final AtomicBoolean stopped = new AtomicBoolean();

    private StoreProbe(ObjectStore store, Clock clock, List<Listed> objects) {
        this.store = store;
        this.clock = clock;
        this.objects = objects;
    }

    /**
     * Empty if {@code folder} holds too little. It throws what a read has thrown.
     *
     * @param readers how many of this member's group measure now
     * @param askedAt when all were asked to, as an uptime of {@code clock}
     */
    public static Optional<Found> measure(
            ObjectStore store, String folder, int readers, boolean goesOnAlone, Duration askedAt, Clock clock) {
        List<Listed> objects = store.list(folder, ObjectStore.KEYS_IN_A_LISTING).stream()
                .filter(object -> object.size() >= LEAST_OBJECT_BYTES)
                .toList();
        return objects.stream().mapToLong(Listed::size).sum() < LEAST_BYTES
                ? Optional.empty()
                : new StoreProbe(store, clock, objects).run(readers, goesOnAlone, askedAt);
    }

    private Optional<Found> run(int readers, boolean goesOnAlone, Duration askedAt) {
        int count = Math.clamp(Budget.shareOfProcess(HEAP_FOR_EACH_BYTE_READ) / LARGEST_READ_BYTES, 1, MOST_STREAMS);
        ExecutorService pool = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().daemon().name("store-probe-", 0).factory());
        try {
            TrafficMeter traffic = new TrafficMeter(clock);
            traffic.endQuiet();
            List<? extends Future<?>> streams =
                    Stream.generate(() -> pool.submit(this::read)).limit(count).toList();
            clock.sleep(Comparators.max(LEAST_WARMING, LEAD.minus(clock.since(askedAt))));
            Duration from = clock.uptime();
            traffic.restart();
            clock.sleep(WINDOW);
            Duration to = clock.uptime();
            double load = traffic.secondsSpent() * 1e9 / to.minus(from).toNanos();
            boolean busy = traffic.ownTime().compareTo(WINDOW.dividedBy(2)) > 0;
            clock.sleep(goesOnAlone ? SLACK.multipliedBy(2).plus(WINDOW) : SLACK);
            Duration end = clock.uptime();
            stopped.set(true);
            clock.sleep(SLACK);
            for (Future<?> stream : streams) {
                if (stream.isDone()) {
                    Parallel.await(stream);
                }
            }
            long share = requests.bytesPerSecond(from, to);
            long best = Math.max(share, requests.bestBytesPerSecond(from, end, BEST));
            return requests.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new Found(new StoreRates(share, readers, best, load / share), busy));
        } finally {
            stopped.set(true);
            pool.shutdown(); // An interrupt could close a connection that the agent's jobs share.
        }
    }

    private void read() {
        int length = FIRST_READ_BYTES;
        Duration roundTrip = TIME;
        while (!stopped.get()) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            Listed object = objects.get(random.nextInt(objects.size()));
            // An encrypted object holds a little less than is listed, so no read starts near the end.
            long offset = random.nextLong(Math.max(1, object.size() / 2 - length));
            Duration start = clock.uptime();
            int bytes = store.getRange(object.key(), offset, length).length;
            requests.add(start, clock.uptime(), bytes);
            Duration took = clock.since(start);
            roundTrip = Comparators.min(roundTrip, took);
            if (took.minus(roundTrip).compareTo(QUICK_READ) < 0) {
                length = Math.min(2 * length, LARGEST_READ_BYTES);
            }
        }
    }
}
