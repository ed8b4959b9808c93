package cutline.filebuild;

import cutline.base.CheckedBytes;
import cutline.base.Records;
import cutline.base.SystemClock;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.share.Ask;
import cutline.filebuild.share.Bulletin;
import cutline.filebuild.share.Changes;
import cutline.filebuild.share.Outlook;
import cutline.filebuild.share.Rate;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What this member knows of one other: what it last said, how fast the link is, and what it has failed to deliver. Thread-safe. */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    /** Six bulletins have not come by then. */
    private static final Duration SILENT_AFTER = Duration.ofMillis(1500);
    /** A killed member's agent has started its build again by then, and that has found its peers. */
    private static final Duration GONE_AFTER = Duration.ofSeconds(60);

    private static final Duration CALL_AGAIN_AFTER = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
    private static final int SILENCE_A_PAUSE = 20;
    private static final Duration FIRST_SHUNNING = Duration.ofMillis(250);
    private static final int MOST_DOUBLINGS = 10;
    private static final double GUESSED_LINK_RATE = 200e6;

    private final Peers peers;
    private final int number;
    private final Changes news;
    private final Rate link = new Rate(GUESSED_LINK_RATE, System::nanoTime);
    private final BitSet refused = new BitSet();
    private @Nullable Bulletin bulletin;
    private boolean isConnected;
    private long heardAt = System.nanoTime();
    private long shunnedUntil = System.nanoTime();
    private int failures;
    private volatile boolean isClosed;

    Peer(Peers peers, int number, Changes news) {
        this.peers = peers;
        this.number = number;
        this.news = news;
    }

    int number() {
        return number;
    }

    Rate link() {
        return link;
    }

    InputStream call(Ask ask) throws IOException {
        return peers.call(number, Records.toBytes(ask));
    }

    /** Follows its bulletin until {@link #close}. */
    void watch() {
        while (!isClosed) {
            try (DataInputStream in = new DataInputStream(call(Ask.FOR_BULLETINS))) {
                while (!isClosed) {
                    heard(Records.fromBytes(CheckedBytes.read(in), Bulletin.class));
                }
            } catch (IOException | RuntimeException e) {
                lost(e);
                new SystemClock().sleep(pauseBeforeCalling());
            }
        }
    }

    void close() {
        isClosed = true;
    }

    /** Empty unless it is in reach, has the same build, and has not just failed. */
    synchronized Optional<Outlook.Source> source(String build, Map<Integer, Long> pulling) {
        return bulletinIn(build)
                .filter(_ -> isInReach() && System.nanoTime() - shunnedUntil >= 0)
                .map(its -> new Outlook.Source(its, link.perSecond(), pulling, (BitSet) refused.clone()));
    }

    /** Whether it lacks so few of the {@code offered} stretches that it will ask for the next while that is still in memory. */
    synchronized boolean keepsUpWith(BitSet offered, String build) {
        return asTaker(build).isPresent() && lacks(offered, build) <= peers.members();
    }

    /** How many of the {@code offered} stretches it is likely to ask for. */
    synchronized long lacks(BitSet offered, String build) {
        return asTaker(build).stream()
                .flatMapToInt(its -> BitSet.valueOf(its.needs()).stream())
                .filter(offered::get)
                .count();
    }

    synchronized boolean hasDoubt(String build) {
        return bulletinIn(build).filter(Bulletin::hasDoubt).isPresent();
    }

    synchronized boolean hasChecked(BitSet stretches, String build) {
        return bulletinIn(build).filter(its -> its.hasChecked(stretches)).isPresent();
    }

    boolean mayWantAnyOf(BitSet stretches, String build) {
        return !stretches.isEmpty()
                && maySay(build, its -> BitSet.valueOf(its.needs()).intersects(stretches));
    }

    boolean mayBeBuilding(String build) {
        return maySay(build, its -> !its.isDone());
    }

    /** Also true if it has yet to speak. */
    private synchronized boolean maySay(String build, Predicate<Bulletin> that) {
        return System.nanoTime() - heardAt <= GONE_AFTER.toNanos()
                && (bulletin == null
                        || bulletin.build().isEmpty()
                        || bulletinIn(build).filter(that).isPresent());
    }

    synchronized void delivered() {
        failures = 0;
    }

    /** It is not asked for that stretch again, as each try may leave unused room in the files. */
    synchronized void failedToDeliver(int stretch) {
        refused.set(stretch);
        shun();
    }

    /** For twice as long each time, until it delivers again. */
    synchronized void shun() {
        shunnedUntil = System.nanoTime() + (FIRST_SHUNNING.toNanos() << Math.min(failures++, MOST_DOUBLINGS));
    }

    /** It grows with the silence, so that a closed port costs next to nothing. */
    private synchronized Duration pauseBeforeCalling() {
        return Duration.ofNanos(Math.clamp(
                (System.nanoTime() - heardAt) / SILENCE_A_PAUSE, CALL_AGAIN_AFTER.toNanos(), LONGEST_PAUSE.toNanos()));
    }

    private Optional<Bulletin> asTaker(String build) {
        return bulletinIn(build).filter(its -> isInReach() && !its.hasDoubt() && !its.declines());
    }

    private boolean isInReach() {
        return isConnected && System.nanoTime() - heardAt < SILENT_AFTER.toNanos();
    }

    private Optional<Bulletin> bulletinIn(String build) {
        return Optional.ofNullable(bulletin).filter(its -> its.build().equals(build));
    }

    private synchronized void heard(Bulletin latest) {
        bulletin = latest;
        isConnected = true;
        heardAt = System.nanoTime();
        news.signal();
    }

    private synchronized void lost(Exception why) {
        if (isConnected) {
            LOG.debug("lost touch with the build of member {}", number, why);
            isConnected = false;
            news.signal();
        }
    }
}
