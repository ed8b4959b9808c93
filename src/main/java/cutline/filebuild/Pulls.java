package cutline.filebuild;

import com.google.common.base.Throwables;
import com.google.common.io.CountingInputStream;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.filebuild.share.Ask;
import cutline.filebuild.share.LinkTrial;
import cutline.filebuild.share.Outlook;
import cutline.work.Moved;
import cutline.work.Work;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that take what peers offer of one receiver's stretches. They are never interrupted, as that would close the files
 * which they write.
 */
final class Pulls implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Pulls.class);

    /** A builder has about one stretch open for so many threads, and one more that is ending. Each is followed by a call. */
    private static final int THREADS_A_CALL = 8;

    private static final int LEAST_CALLS = 2;
    /** Small stretches share a call. */
    private static final long WEIGHT_A_CALL = 32 << 20;
    /** Stands for the ratio until a stretch has arrived whole. */
    private static final double SENT_BYTES_A_WEIGHT = 0.6;

    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration LOOK_FOR_PEERS_EVERY = Duration.ofSeconds(1);

    private final Sharing sharing;
    private final BuildContext context;
    private final Receiver receiver;
    private final Supplier<Outlook.Own> own;
    /** For each peer, the weight that is still to come of each stretch that it was asked for. */
    private final Map<Peer, Map<Integer, Long>> pulling = new HashMap<>();

    private final Set<InputStream> calls = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;
    private volatile @Nullable Throwable fault;

    Pulls(Sharing sharing, BuildContext context, Receiver receiver, Supplier<Outlook.Own> own) {
        this.sharing = sharing;
        this.context = context;
        this.receiver = receiver;
        this.own = own;
        sharing.sources().forEach(peer -> pulling.put(peer, new ConcurrentHashMap<>()));
    }

    void start(StretchBuilder builder) {
        if (!pulling.isEmpty()) {
            Thread.ofPlatform().daemon().name("link-trial").start(() -> {
                awaitAnyPeer();
                pulling.keySet().forEach(peer -> startCalls(peer, builder));
                feedTrial(builder);
            });
        }
    }

    /** The peers that are of use just now. */
    List<Outlook.Source> sources() {
        return pulling.keySet().stream()
                .flatMap(peer -> sourceOf(peer).stream())
                .toList();
    }

    /** Throws what a pull met on this member, such as a full disk. */
    void requireNoFault() {
        Throwable thrown = fault;
        if (thrown != null) {
            Throwables.throwIfUnchecked(thrown);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        calls.forEach(Pulls::hangUp);
    }

    /** So that a closed port costs no looking. */
    private void awaitAnyPeer() {
        for (long seen = sharing.news().count();
                !isClosed && sources().isEmpty();
                seen = sharing.news().count()) {
            sharing.news().awaitAfter(seen, LOOK_FOR_PEERS_EVERY);
        }
    }

    private void startCalls(Peer peer, StretchBuilder builder) {
        for (int call = 0; call < LEAST_CALLS + builder.threads() / THREADS_A_CALL; call++) {
            Thread.ofPlatform().daemon().name("pull-" + peer.number()).start(() -> work(peer));
        }
    }

    private Optional<Outlook.Source> sourceOf(Peer peer) {
        return peer.source(sharing.build(), Map.copyOf(pullingFrom(peer)))
                .map(source -> sharing.trial().mayPull() && !source.bulletin().declines()
                        ? source
                        : source.withNoMore(sharing.weights().length));
    }

    private Map<Integer, Long> pullingFrom(Peer peer) {
        return pulling.getOrDefault(peer, Map.of());
    }

    private void feedTrial(StretchBuilder builder) {
        Clock clock = new SystemClock();
        Duration lookedAt = clock.uptime();
        long builtBefore = sharing.rate().total();
        long pulledBefore = weightPulled();
        double _ = builder.takeSecondsRun();
        for (clock.sleep(LOOK_EVERY); !isClosed; clock.sleep(LOOK_EVERY)) {
            Duration passed = clock.since(lookedAt);
            long built = sharing.rate().total();
            long pulled = weightPulled();
            List<Peer> inReach = pulling.keySet().stream()
                    .filter(peer -> sourceOf(peer)
                            .filter(source -> !source.bulletin().declines())
                            .isPresent())
                    .toList();
            sharing.trial()
                    .add(new LinkTrial.Look(
                            (double) passed.toNanos() / 1e9,
                            built - builtBefore,
                            pulled - pulledBefore,
                            builder.takeSecondsRun(),
                            builder.starvedShare(),
                            !inReach.isEmpty()
                                    && inReach.stream()
                                            .allMatch(peer -> peer.link().isBusy()),
                            inReach.stream().anyMatch(peer -> !pullingFrom(peer).isEmpty()),
                            own.get().openWeight() > 0,
                            backlog()));
            lookedAt = lookedAt.plus(passed);
            builtBefore = built;
            pulledBefore = pulled;
        }
    }

    private int backlog() {
        BitSet waiting = new BitSet();
        for (Outlook.Source source : sources()) {
            BitSet offered = BitSet.valueOf(source.bulletin().offered());
            offered.andNot(source.refused());
            waiting.or(offered);
        }
        waiting.and(receiver.missingNumbers());
        return waiting.cardinality();
    }

    private long weightPulled() {
        return pulling.keySet().stream().mapToLong(peer -> peer.link().total()).sum();
    }

    private void work(Peer peer) {
        try {
            while (!isClosed) {
                long seen = sharing.news().count();
                List<Integer> claimed = claim(peer);
                if (claimed.isEmpty() || !pull(peer, claimed)) {
                    sharing.news()
                            .awaitAfter(
                                    claimed.isEmpty() ? seen : sharing.news().count(), LOOK_EVERY);
                }
            }
        } catch (RuntimeException | Error e) {
            fault = e;
            sharing.news().signal();
        }
    }

    private synchronized List<Integer> claim(Peer peer) {
        List<Integer> claimed =
                sourceOf(peer).map(source -> choose(source, own.get())).orElse(List.of());
        claimed.forEach(number -> pullingFrom(peer).put(number, sharing.weightOf(number)));
        return claimed;
    }

    /** In the plan's order, which leaves this member's builder one run of neighbours at the far end. */
    private List<Integer> choose(Outlook.Source source, Outlook.Own builder) {
        BitSet wanted = receiver.missingNumbers();
        wanted.andNot(source.refused());
        sources().forEach(any -> any.pulling().keySet().forEach(wanted::clear));
        BitSet whole = BitSet.valueOf(source.bulletin().offered());
        BitSet growing = BitSet.valueOf(source.bulletin().open());
        whole.and(wanted);
        growing.and(wanted);
        BitSet begunHere = sharing.offers().open();
        BitSet mine = (BitSet) builder.queued().clone();
        mine.or(begunHere);

        List<Integer> chosen = new ArrayList<>();
        long weight = 0;
        for (int number : whole.stream().filter(each -> !mine.get(each)).toArray()) {
            weight += sharing.weightOf(number);
            if (!chosen.isEmpty() && weight > WEIGHT_A_CALL) {
                break;
            }
            chosen.add(number);
        }
        if (!chosen.isEmpty()) {
            return chosen;
        }
        double secondsToBuild = (double) builder.openWeight() / builder.rate();
        return growing.stream()
                .filter(number -> !begunHere.get(number))
                .boxed()
                .findFirst()
                .or(() -> whole.stream()
                        .filter(number -> !begunHere.get(number)
                                || 2 * (double) sharing.weightOf(number) / source.linkRate() < secondsToBuild)
                        .boxed()
                        .reduce((_, last) -> last))
                .stream()
                .toList();
    }

    /** Returns whether all of them came. */
    private boolean pull(Peer peer, List<Integer> claimed) {
        Call call = new Call(peer);
        try (call) {
            return call.take(claimed);
        } catch (IOException e) {
            if (!isClosed) {
                LOG.warn("member {} did not deliver stretch {}: {}", peer.number(), call.stretch, e.toString());
                peer.failedToDeliver(call.stretch);
            }
            return false;
        } finally {
            claimed.forEach(pullingFrom(peer)::remove);
            sharing.news().signal();
        }
    }

    private static void hangUp(InputStream call) {
        try {
            call.close();
        } catch (IOException e) {
            LOG.debug("could not end a call", e);
        }
    }

    /** Reads one reply, and tells the link's rate, the outlook and the meter what has come. */
    private final class Call implements StretchStream.Listener, AutoCloseable {
        private final Peer peer;
        private CountingInputStream reply = new CountingInputStream(InputStream.nullInputStream());
        private Receiver.@Nullable Incoming incoming;
        private int stretch;
        private long bytesCounted;
        private boolean isWaiting = true;

        Call(Peer peer) {
            this.peer = peer;
        }

        boolean take(List<Integer> stretches) throws IOException {
            stretch = stretches.getFirst();
            waiting(false);
            reply = new CountingInputStream(peer.call(new Ask(sharing.build(), stretches)));
            calls.add(reply);
            for (int number : stretches) {
                stretch = number;
                if (isClosed
                        || !takeOne(receiver.beginPulled(
                                sharing.stretch(number), result -> sharing.pulled(number, result, receiver)))) {
                    return false;
                }
            }
            return true;
        }

        private boolean takeOne(Receiver.Incoming into) throws IOException {
            incoming = into;
            Optional<StretchResult> result = StretchStream.receive(new DataInputStream(reply), into, this);
            if (result.isEmpty()) {
                return false;
            }
            credit(Long.MAX_VALUE);
            if (!into.end(result.get()) && into.isWanted()) {
                throw new IOException("its result does not fit");
            }
            peer.delivered();
            sharing.news().signal();
            return true;
        }

        @Override
        public void waiting(boolean now) {
            if (now && !isWaiting) {
                peer.link().end();
            } else if (!now && isWaiting) {
                peer.link().begin();
            }
            isWaiting = now;
        }

        @Override
        public void partArrived() {
            long bytes = reply.getCount() - bytesCounted;
            bytesCounted += bytes;
            Work.count(Moved.Kind.PEERS, bytes);
            credit((long) ((double) bytes / SENT_BYTES_A_WEIGHT));
            context.step();
        }

        private void credit(long mostWeight) {
            long left = pullingFrom(peer).getOrDefault(stretch, 0L);
            long weight = Math.min(left, mostWeight);
            pullingFrom(peer).put(stretch, left - weight);
            peer.link().add(weight);
            if (incoming != null) {
                incoming.advance(weight);
            }
        }

        @Override
        public void close() {
            waiting(true);
            calls.remove(reply);
            hangUp(reply);
        }
    }
}
