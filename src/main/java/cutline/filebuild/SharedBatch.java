package cutline.filebuild;

import cutline.filebuild.share.Outlook;
import cutline.work.Cause;
import cutline.work.Work;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gets one receiver its stretches. It builds what the {@link Outlook} says, while {@link Pulls} take the rest. With no peer in
 * reach, that is everything.
 */
final class SharedBatch implements Destination {
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);
    private static final double LEAST_PATIENCE_SECONDS = 1;
    private static final int STRETCHES_OF_PATIENCE = 3;

    /** A builder that has done nothing but wait for its store for this long is stuck. */
    private static final Duration STUCK_AFTER = Duration.ofSeconds(5);

    private final Sharing sharing;
    private final StretchBuilder builder;
    private final Receiver receiver;
    private final Pulls pulls;
    private final BitSet all = new BitSet();
    /** The weight that is left to do of each stretch that has been begun. */
    private final Map<Integer, Long> open = new ConcurrentHashMap<>();
    /** It is replaced, and never changed. */
    private volatile BitSet queued = new BitSet();

    private volatile boolean hasBegunSeries;

    SharedBatch(Sharing sharing, BuildContext context, StretchBuilder builder, Receiver receiver) {
        this.sharing = sharing;
        this.builder = builder;
        this.receiver = receiver;
        this.pulls = new Pulls(sharing, context, receiver, this::own);
        receiver.stretches().forEach(stretch -> all.set(stretch.number()));
    }

    BitSet stretches() {
        return all;
    }

    BitSet missing() {
        return receiver.missingNumbers();
    }

    Outlook.Own own() {
        return new Outlook.Own(
                sharing.rate().perSecond(),
                queued,
                open.values().stream().mapToLong(Long::longValue).sum());
    }

    long owedWeight() {
        return sharing.audit().owed(0)
                * all.stream().mapToLong(sharing::weightOf).sum()
                / Math.max(1, all.cardinality());
    }

    /** Returns once the receiver misses nothing, and the repeats that are owed have agreed. */
    void complete() {
        BitSet home = sharing.homeIn(all);
        try (pulls) {
            pulls.start(builder);
            long advancedAt = System.nanoTime();
            int left = -1;
            while (true) {
                long seen = sharing.news().count();
                pulls.requireNoFault();
                sharing.requireNoDoubt();
                BitSet missing = missing();
                BitSet next = Outlook.of(sharing.weights(), missing, own(), pulls.sources())
                        .next(home);
                if (!next.isEmpty()) {
                    build(next, repeatsAfter(next, missing));
                } else if (!owedRepeats().isEmpty()) {
                    build(new BitSet(), owedRepeats());
                } else if (missing.isEmpty()) {
                    return;
                } else if (missing.cardinality() == left && isOverdue(advancedAt, missing)) {
                    sharing.sources().forEach(Peer::shun);
                } else {
                    try (Work.Scope _ = Work.awaiting(Cause.PEERS)) {
                        sharing.news().awaitAfter(seen, LOOK_EVERY);
                    }
                    if (missing.cardinality() == left) {
                        continue;
                    }
                }
                left = missing().cardinality();
                advancedAt = System.nanoTime();
            }
        }
    }

    @Override
    public boolean wants(PlannedStretch stretch) {
        pulls.requireNoFault();
        sharing.requireNoDoubt();
        int number = stretch.number();
        try (Work.Scope _ = Work.awaiting(Cause.PEERS)) {
            while (!sharing.trial().mayBuild()
                    && receiver.wants(stretch)
                    && !pulls.sources().isEmpty()) {
                sharing.news().awaitAfter(sharing.news().count(), LOOK_EVERY);
                pulls.requireNoFault();
                sharing.requireNoDoubt();
            }
        }
        if (!receiver.wants(stretch)) {
            return !queued.get(number) && sharing.audit().repeatable().get(number);
        }
        // The first is always built, so that two members cannot go on leaving it to each other.
        return !hasBegunSeries
                || Outlook.isWorthBeginning(number, sharing.weights(), missing(), own(), pulls.sources());
    }

    @Override
    public Delivery begin(PlannedStretch stretch) {
        int number = stretch.number();
        boolean isRepeat = !queued.get(number) && sharing.audit().repeatable().get(number);
        hasBegunSeries = true;
        open.put(number, sharing.weightOf(number));
        Delivery delivery = isRepeat ? sharing.audit().repeat(number, receiver) : receiver.begin(stretch);
        BitSet rest = (BitSet) queued.clone();
        rest.clear(number);
        queued = rest;
        return new Metered(number, delivery);
    }

    private void build(BitSet stretches, List<Integer> repeats) {
        List<Integer> series = new ArrayList<>(stretches.stream().boxed().toList());
        series.addAll(repeats);
        queued = stretches;
        hasBegunSeries = false;
        sharing.changes().signal();
        sharing.rate().begin();
        boolean ended;
        try (BuilderThread thread =
                new BuilderThread(builder, series.stream().map(sharing::stretch).toList(), this)) {
            thread.start();
            ended = awaitUnlessNeedless(thread);
        } finally {
            sharing.rate().end();
            queued = new BitSet();
            open.clear();
            sharing.offers().withdrawOpen();
        }
        if (!ended) {
            // Only now can the builder no longer begin a repeat.
            sharing.audit().waive();
        }
    }

    /** False if it is stuck, and nothing that it has left to do is needed. */
    private boolean awaitUnlessNeedless(BuilderThread thread) {
        long advancedAt = System.nanoTime();
        long done = sharing.rate().total();
        while (!thread.endsWithin(LOOK_EVERY)) {
            if (sharing.rate().total() != done || !builder.isWhollyStarved()) {
                done = sharing.rate().total();
                advancedAt = System.nanoTime();
            } else if (System.nanoTime() - advancedAt > STUCK_AFTER.toNanos()) {
                pulls.requireNoFault();
                if (missing().isEmpty() && (sharing.audit().isSettled() || sharing.hasPeerChecked(all))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A peer will have delivered the stretches after a member's own long before, and the same reader can go on to them. */
    private List<Integer> repeatsAfter(BitSet series, BitSet missing) {
        return all.stream()
                .filter(number -> number >= series.length())
                .limit(sharing.audit().owed(missing.cardinality() - series.cardinality()))
                .boxed()
                .toList();
    }

    private List<Integer> owedRepeats() {
        return sharing.audit().repeatable().stream()
                .limit(sharing.audit().owed(0))
                .boxed()
                .toList();
    }

    /** Whatever peers say of themselves, a member does not wait much longer for a stretch than it takes to build one. */
    private boolean isOverdue(long advancedAt, BitSet missing) {
        long heaviest = missing.stream().mapToLong(sharing::weightOf).max().orElse(0);
        return (double) (System.nanoTime() - advancedAt) / 1e9
                > LEAST_PATIENCE_SECONDS + STRETCHES_OF_PATIENCE * (double) heaviest / own().rate();
    }

    private final class Metered implements Delivery {
        private final int stretch;
        private final Delivery delivery;

        Metered(int stretch, Delivery delivery) {
            this.stretch = stretch;
            this.delivery = delivery;
        }

        @Override
        public Tables of(int collection) {
            return delivery.of(collection);
        }

        @Override
        public boolean isWanted() {
            return delivery.isWanted();
        }

        @Override
        public void advance(long bytes) {
            credit(bytes);
            delivery.advance(bytes);
        }

        @Override
        public boolean end(StretchResult result) {
            credit(Long.MAX_VALUE);
            open.remove(stretch);
            boolean counts = delivery.end(result);
            if (counts) {
                sharing.built();
            }
            return counts;
        }

        private void credit(long mostWeight) {
            open.computeIfPresent(stretch, (_, left) -> {
                sharing.rate().add(Math.min(left, mostWeight));
                return left - Math.min(left, mostWeight);
            });
        }
    }
}
