package cutline.filebuild;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import cutline.base.Parallel;
import cutline.filebuild.sort.SortedRun;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.BatchTransfer;
import java.io.DataInput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the stretches of some collections into this member's files. They may come in any order, from any builder, and more than
 * once: the first result of a stretch to arrive whole is the one that counts. It saves its progress now and then.
 */
final class Receiver implements Destination, AutoCloseable {
    /** Saving a table is mostly waiting for the disk. */
    static final int SYNCS_AT_ONCE = 16;

    private static final Logger LOG = LoggerFactory.getLogger(Receiver.class);

    private final BuildContext context;
    private final Map<Integer, CollectionLayout> layouts;
    private final List<PlannedStretch> stretches;
    private final Consumer<SavedBuild.Batch> saver;
    private final Offers offers;
    private final Set<Integer> missing = ConcurrentHashMap.newKeySet();
    /** The bytes of each stretch that the meter has been told of, for whichever delivery has come furthest. */
    private final Map<Integer, Long> metered = new HashMap<>();

    /** One is added only under this receiver's lock, as a save deletes every file that it does not name. */
    private final Map<Integer, CollectionBuild> begun = new ConcurrentSkipListMap<>();
    /** Shared by those who write parts, so that none is still at it when the tables are finished. */
    private final ReadWriteLock writing = new ReentrantReadWriteLock();

    /** A thread may outlive another's failure, and must then make no more files and save nothing. */
    private boolean isClosed;

    private long savedAtNanos = System.nanoTime();

    /** @param layouts by their places in the request */
    Receiver(
            BuildContext context,
            Map<Integer, CollectionLayout> layouts,
            List<PlannedStretch> stretches,
            Offers offers,
            Consumer<SavedBuild.Batch> saver) {
        this.offers = offers;
        this.context = context;
        this.layouts = layouts;
        this.stretches = stretches;
        this.saver = saver;
        stretches.forEach(stretch -> missing.add(stretch.number()));
    }

    void resume(SavedBuild.Batch saved) {
        saved.finished().forEach(missing::remove);
        stretches.stream()
                .filter(stretch -> !wants(stretch))
                .forEach(stretch -> context.meter().advance(stretch.bytes()));
        for (SavedBuild.Collection collection : saved.begun()) {
            begun.put(collection.number(), CollectionBuild.resume(context, layoutOf(collection.number()), collection));
        }
    }

    /** In the plan's order. */
    List<PlannedStretch> stretches() {
        return stretches;
    }

    BitSet missingNumbers() {
        BitSet numbers = new BitSet();
        missing.forEach(numbers::set);
        return numbers;
    }

    @Override
    public boolean wants(PlannedStretch stretch) {
        return missing.contains(stretch.number());
    }

    @Override
    public Delivery begin(PlannedStretch stretch) {
        Incoming built = new Incoming(stretch, _ -> {});
        offers.open(stretch.number(), built.offer);
        return built;
    }

    /** For one that a peer sends. It is offered only once it is whole. {@code beforeCounting} is told of a result that fits. */
    Incoming beginPulled(PlannedStretch stretch, Consumer<StretchResult> beforeCounting) {
        return new Incoming(stretch, beforeCounting);
    }

    /** Its collections, in the order of their layouts, once no stretch is missing. Parts that come later are dropped. */
    List<CollectionBuild> complete() {
        // The thread that brought the last stretch may still be saving, and a save deletes the files that it does not
        // name.
        int left;
        synchronized (this) {
            left = missing.size();
        }
        writing.writeLock().lock();
        try {
            checkState(left == 0, "%s stretches have not been built", left);
        } finally {
            writing.writeLock().unlock();
        }
        return layouts.keySet().stream().map(this::collection).toList();
    }

    /** Parts may be written meanwhile, but no table may be finishing. */
    synchronized void saveIfDue() {
        if (!isClosed
                && System.nanoTime() - savedAtNanos
                        >= context.means().saveEvery().toNanos()) {
            saver.accept(new SavedBuild.Batch(
                    List.copyOf(layouts.keySet()),
                    stretches.stream()
                            .filter(stretch -> !wants(stretch))
                            .map(PlannedStretch::number)
                            .toList(),
                    Parallel.map(SYNCS_AT_ONCE, begun.values(), CollectionBuild::save)));
            savedAtNanos = System.nanoTime();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        begun.values().forEach(CollectionBuild::close);
    }

    private CollectionBuild collection(int number) {
        CollectionBuild found = begun.get(number);
        if (found != null) {
            return found;
        }
        synchronized (this) {
            if (isClosed) {
                throw new CancellationException("the build has ended");
            }
            return begun.computeIfAbsent(number, _ -> CollectionBuild.begin(context, layoutOf(number)));
        }
    }

    CollectionLayout layoutOf(int collection) {
        return requireNonNull(layouts.get(collection));
    }

    final class Incoming implements Delivery {
        private final PlannedStretch stretch;
        private final Consumer<StretchResult> beforeCounting;
        private final Offer offer = new Offer();
        private final Map<Integer, Arrival> arrivals = new ConcurrentHashMap<>();
        private long bytesDone;

        private Incoming(PlannedStretch stretch, Consumer<StretchResult> beforeCounting) {
            this.stretch = stretch;
            this.beforeCounting = beforeCounting;
        }

        void addBatch(int collection, int table, DataInput sent) throws IOException {
            of(collection).add(table, BatchTransfer.receive(sent, context.disk()));
        }

        /** It takes no lock, as the peer may be slow. A run that comes too late lies where no merge looks. */
        void addRun(int collection, int table, DataInput sent) throws IOException {
            arrivalOf(collection).addRun(table, sent);
        }

        @Override
        public boolean isWanted() {
            return wants(stretch);
        }

        @Override
        public void advance(long bytes) {
            synchronized (metered) {
                bytesDone = Math.min(stretch.bytes(), bytesDone + bytes);
                long told = metered.getOrDefault(stretch.number(), 0L);
                if (bytesDone > told) {
                    metered.put(stretch.number(), bytesDone);
                    context.meter().advance(bytesDone - told);
                }
            }
        }

        @Override
        public Tables of(int collection) {
            Arrival arrival = arrivalOf(collection);
            return new Tables() {
                @Override
                public void add(int table, Batch batch) {
                    if (!writeIfWanted(() -> arrival.add(table, batch))) {
                        batch.discard();
                    }
                }

                @Override
                public void add(int table, SortedRun run) {
                    writeIfWanted(() -> arrival.add(table, run));
                }

                @Override
                public Optional<String> whyGivenUp(int table) {
                    return arrival.whyGivenUp(table);
                }
            };
        }

        @Override
        public boolean end(StretchResult result) {
            synchronized (Receiver.this) {
                if (isClosed || !wants(stretch)) {
                    return false;
                }
                if (!fits(result)) {
                    LOG.warn("stretch {} came incomplete, or from another build", stretch.number());
                    return false;
                }
                // If this is cut short, what has been kept so far must never be saved.
                isClosed = true;
                result.shares()
                        .forEach(share -> context.crashes()
                                .blaming(
                                        layoutOf(share.collection()).request(),
                                        () -> arrivalOf(share.collection()).keep(share)));
                isClosed = false;
                beforeCounting.accept(result);
                offers.complete(stretch.number(), offer, asHeld(result));
                missing.remove(stretch.number());
                advance(stretch.bytes());
                result.documentBytes().ifPresent(bytes -> context.meter().count(stretch.bytes(), bytes));
                saveIfDue();
                return true;
            }
        }

        private StretchResult asHeld(StretchResult result) {
            return new StretchResult(
                    result.build(),
                    result.shares().stream()
                            .map(share -> arrivalOf(share.collection()).asHeld(share))
                            .toList());
        }

        private boolean fits(StretchResult result) {
            List<Integer> told = result.shares().stream()
                    .map(StretchResult.Share::collection)
                    .sorted()
                    .toList();
            return result.build().equals(context.build())
                    && told.equals(stretch.shares().stream()
                            .map(PlannedStretch.Share::collection)
                            .sorted()
                            .toList())
                    && result.shares().stream()
                            .allMatch(share -> arrivalOf(share.collection()).matches(share));
        }

        private Arrival arrivalOf(int number) {
            CollectionBuild collection = collection(number);
            return arrivals.computeIfAbsent(number, _ -> new Arrival(collection, offer));
        }

        private boolean writeIfWanted(Runnable write) {
            writing.readLock().lock();
            try {
                boolean isWanted = wants(stretch);
                if (isWanted) {
                    write.run();
                }
                return isWanted;
            } finally {
                writing.readLock().unlock();
            }
        }
    }
}
