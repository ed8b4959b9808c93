package cutline.filebuild;

import cutline.base.CheckedBytes;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.share.Ask;
import cutline.filebuild.share.Bulletin;
import cutline.filebuild.share.Changes;
import cutline.filebuild.share.LinkTrial;
import cutline.filebuild.share.Outlook;
import cutline.filebuild.share.Rate;
import cutline.wiredtiger.RecentBatches;
import cutline.work.Work;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One build's part in its group: what it tells its peers, what it offers them, and whether it still trusts what they build. It
 * outlasts each batch of collections, and the build itself. See journal/build-once.md.
 */
final class Sharing implements BuildSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(Sharing.class);

    private static final Duration TELL_EVERY = Duration.ofMillis(250);
    /** A collection costs about as much as so many bytes of its documents. */
    private static final long WEIGHT_A_COLLECTION = 512 << 10;

    private static final double GUESSED_RATE_A_THREAD = 50e6;
    private static final int SHARES_FOR_RECENT_BATCHES = 12;
    private static final long MOST_RECENT_BYTES = 256 << 20;
    private static final int SHARES_FOR_RESULTS = 32;
    /** Files that only peers need go well before the build would run out of room. */
    private static final long SPARE_DISK_BYTES = 4L << 30;

    private final Peers peers;
    private final BuildFolder folder;
    private final FileBuild.Means means;
    private final List<Peer> others;
    /** Of this member's bulletin. */
    private final Changes changes = new Changes();
    /** Of its peers' bulletins, and of the pulls. */
    private final Changes news = new Changes();

    private final Offers offers;
    private final Rate rate;
    private final Audit audit;
    private final LinkTrial trial = new LinkTrial();
    private volatile Planned planned = new Planned("", List.of(), new long[0], new BitSet());
    private volatile @Nullable SharedBatch batch;
    private volatile boolean hasDoubt;
    private volatile boolean mayHoldPulled;
    private volatile boolean isAlone;
    private volatile boolean isClosed;
    private volatile boolean isStarted;
    private volatile boolean isDone;
    private final AtomicInteger built = new AtomicInteger();

    /** The files hold stretches of other members, and may not be trusted. */
    static final class Doubt extends RuntimeException {}

    /** @param unfinished the stretches of the batches that have not ended */
    private record Planned(String build, List<PlannedStretch> stretches, long[] weights, BitSet unfinished) {}

    Sharing(Peers peers, BuildFolder folder, FileBuild.Means means) {
        this.peers = peers;
        this.folder = folder;
        this.means = means;
        this.others = IntStream.range(0, peers.members())
                .filter(number -> number != peers.self())
                .mapToObj(number -> new Peer(peers, number, news))
                .toList();
        this.offers = new Offers(means.budget().memoryBytes() / SHARES_FOR_RESULTS, changes);
        this.rate = new Rate(GUESSED_RATE_A_THREAD * means.budget().processors(), System::nanoTime);
        this.audit = new Audit(
                peers.members(), stretch -> doubt("two members built stretch " + stretch + " with different sums"));
    }

    /** Opens the port, unless there is nothing to divide. */
    void startFor(BuildPlan plan) {
        if (!isStarted && !others.isEmpty() && plan.stretches().size() > 1) {
            isStarted = true;
            // What it does for others is no part of this build's time.
            try (Work.Scope _ = Work.on(null)) {
                peers.serve(this::answer);
                others.forEach(peer -> Thread.ofPlatform().daemon().start(peer::watch));
                Thread.ofPlatform().daemon().start(this::tidy);
            }
        }
    }

    /** Called each time that the build goes on from its saved progress. */
    void begin(String build, BuildPlan plan, List<PlannedStretch> unfinished, boolean hasProgress) {
        startFor(plan);
        BitSet numbers = new BitSet();
        unfinished.forEach(stretch -> numbers.set(stretch.number()));
        mayHoldPulled = hasProgress && !sources().isEmpty();
        if (isStarted && folder.has(BuildFolder.DOUBTED)) {
            doubt("an earlier process doubted a shared stretch");
        }
        batch = null;
        planned = new Planned(
                build,
                plan.stretches(),
                plan.stretches().stream()
                        .mapToLong(stretch -> stretch.bytes()
                                + WEIGHT_A_COLLECTION * stretch.shares().size())
                        .toArray(),
                numbers);
        changes.signal();
    }

    @Override
    public void complete(BuildContext context, StretchBuilder builder, Receiver receiver) {
        SharedBatch next = new SharedBatch(this, context, builder, receiver);
        batch = next;
        next.complete();
        BitSet unfinished = (BitSet) planned.unfinished.clone();
        unfinished.andNot(next.stretches());
        planned = new Planned(planned.build, planned.stretches, planned.weights, unfinished);
        audit.endBatch();
        offers.outlast(next.stretches());
    }

    /** Of the folder's files, {@code needed} and any that peers may still ask for. */
    Set<String> filesToKeep(Set<String> needed) {
        offers.withSpared(needed);
        offers.spareOnlyIf(this::isWorthSparing);
        return offers.withSpared(needed);
    }

    /** Just before it counts. */
    void pulled(int stretch, StretchResult result, Receiver into) {
        mayHoldPulled = true;
        audit.pulled(stretch, result, into);
    }

    /** One that this member has built counts. */
    void built() {
        built.incrementAndGet();
    }

    boolean hasPeerChecked(BitSet stretches) {
        return sources().stream().anyMatch(peer -> peer.hasChecked(stretches, planned.build));
    }

    /** For the agent's log. */
    String describe() {
        return "built " + built + " and took " + audit.pulled() + " of " + planned.stretches.size()
                + " stretches, and repeated " + audit.agreed() + trial.describe();
    }

    /** A duplicate key could be one member's wrong bit, so it is believed only from files that were built alone. */
    <T> T confirming(Supplier<T> finish) {
        try {
            T finished = finish.get();
            requireNoDoubt();
            return finished;
        } catch (Failure failure) {
            if (mayHoldPulled) {
                doubt("files from shared stretches could not be finished (" + failure.getMessage() + ")");
                requireNoDoubt();
            }
            throw failure;
        }
    }

    /** Throws a {@link Doubt} once. From then on this member builds alone. */
    void requireNoDoubt() {
        if (!isAlone) {
            others.stream()
                    .filter(peer -> peer.hasDoubt(planned.build))
                    .forEach(peer -> doubt("member " + peer.number() + " of the group doubts a shared stretch"));
            if (hasDoubt) {
                isAlone = true;
                throw new Doubt();
            }
        }
    }

    /** Whether a peer in reach lacks some of what this member offers. */
    boolean isServingPeer() {
        BitSet offered = offers.whole();
        return sources().stream().anyMatch(peer -> peer.lacks(offered, planned.build) > 0);
    }

    /** The files are finished. */
    void done() {
        isDone = true;
        changes.signal();
    }

    /**
     * Returns once no peer has a use for what this member offers, and none can still find a reason to doubt its files.
     *
     * @throws Doubt if one has
     */
    void awaitPeers() {
        for (boolean waits = true; waits; ) {
            long seen = news.count();
            waits = isWanted(offers.whole())
                    || (mayHoldPulled && sources().stream().anyMatch(peer -> peer.mayBeBuilding(planned.build)));
            if (mayHoldPulled) {
                requireNoDoubt();
            }
            if (waits) {
                news.awaitAfter(seen, TELL_EVERY);
            }
        }
        offers.spareOnlyIf(_ -> false);
    }

    void close() {
        isClosed = true;
        offers.withdrawAll();
        others.forEach(Peer::close);
    }

    RecentBatches newRecentBatches() {
        return new RecentBatches(
                Math.min(MOST_RECENT_BYTES, means.budget().memoryBytes() / SHARES_FOR_RECENT_BATCHES), () -> {
                    BitSet offered = offers.whole();
                    return (int) others.stream()
                            .filter(peer -> peer.keepsUpWith(offered, planned.build))
                            .count();
                });
    }

    BitSet homeIn(BitSet stretches) {
        return sources().isEmpty() ? stretches : Outlook.homeOf(peers.self(), peers.members(), stretches, weights());
    }

    /** Those that it may pull from. */
    List<Peer> sources() {
        return isStarted && !isAlone ? others : List.of();
    }

    String build() {
        return planned.build;
    }

    PlannedStretch stretch(int number) {
        return planned.stretches.get(number);
    }

    long[] weights() {
        return planned.weights;
    }

    long weightOf(int stretch) {
        return planned.weights[stretch];
    }

    Offers offers() {
        return offers;
    }

    Audit audit() {
        return audit;
    }

    LinkTrial trial() {
        return trial;
    }

    Rate rate() {
        return rate;
    }

    Changes changes() {
        return changes;
    }

    Changes news() {
        return news;
    }

    private synchronized void doubt(String reason) {
        if (!hasDoubt) {
            LOG.warn("{}. Each member of the group now builds everything again by itself", reason);
            hasDoubt = true;
            changes.signal();
            news.signal();
        }
    }

    private boolean isWanted(BitSet stretches) {
        return sources().stream().anyMatch(peer -> peer.mayWantAnyOf(stretches, planned.build));
    }

    private boolean isWorthSparing(BitSet stretches) {
        return isWanted(stretches) && (isDone || folder.hasFree(means.reservedDiskBytes() + SPARE_DISK_BYTES));
    }

    private void tidy() {
        while (!isClosed) {
            changes.awaitAfter(changes.count(), TELL_EVERY);
            offers.spareOnlyIf(this::isWorthSparing);
        }
    }

    private void answer(byte[] request, OutputStream reply) throws IOException {
        Ask ask = Records.fromBytes(request, Ask.class);
        DataOutputStream out = new DataOutputStream(reply);
        while (ask.stretches().isEmpty() && !isClosed) {
            long seen = changes.count();
            CheckedBytes.write(out, Records.toBytes(bulletin()));
            out.flush();
            changes.awaitAfter(seen, TELL_EVERY);
        }
        for (int stretch : ask.stretches()) {
            if (!StretchStream.send(ask.build().equals(build()) ? offers.find(stretch) : Optional.empty(), out)) {
                break;
            }
        }
        out.flush();
    }

    private Bulletin bulletin() {
        Planned now = planned;
        SharedBatch current = batch;
        BitSet needs = (BitSet) now.unfinished.clone();
        Outlook.Own own = new Outlook.Own(rate.perSecond(), new BitSet(), 0);
        if (current != null) {
            needs.andNot(current.stretches());
            needs.or(current.missing());
            own = current.own();
        }
        // In this order, so that a stretch which moves on meanwhile is in two sets, and never in none.
        BitSet open = offers.open();
        return new Bulletin(
                now.build,
                needs.toByteArray(),
                offers.whole().toByteArray(),
                open.toByteArray(),
                own.queued().toByteArray(),
                own.openWeight(),
                current == null ? 0 : current.owedWeight(),
                own.rate(),
                !trial.mayServe() && current != null && !current.missing().isEmpty(),
                audit.checked().toByteArray(),
                isDone,
                hasDoubt);
    }
}
