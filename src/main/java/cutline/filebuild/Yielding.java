package cutline.filebuild;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how far a build stands back for its member's clients. Idle scheduling does most for their latency, and pauses
 * spare the disk, and help where the server is in another control group. See journal/file-build.md.
 */
final class Yielding {
    static final Duration DECIDES_EVERY = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(Yielding.class);

    private static final double SERVING_WRITES_A_SECOND = 50;

    /** The agents' own polling stays below this. */
    private static final double SERVING_QUERIES_A_SECOND = 500;

    private static final double SHARE_WHEN_SCHEDULED_IDLE = 0.5;
    private static final double SHARE_OTHERWISE = 0.25;
    /** A tenth of one processor. A restore must end even on a machine that has none to spare. */
    private static final Duration STARVED_BELOW = DECIDES_EVERY.dividedBy(10);

    private static final int DECISIONS_AFTER_STARVING = 20;

    private enum Member {
        UNOBSERVED,
        /** Seen once, which gives no rate. */
        UNKNOWN,
        /** A burst of the restore's own reads looks like this. */
        BUSY_ONCE,
        SERVING,
        QUIET
    }

    /** @param share of the time that the build's threads may work */
    record Decision(boolean isScheduledIdle, double share) {}

    private final boolean canScheduleIdle;
    private Member member = Member.UNOBSERVED;
    private long writes;
    private long queries;
    private long uptimeMillis;
    private Duration processorTime = Duration.ZERO;
    private boolean isScheduledIdle;
    private int ordinaryDecisionsLeft;

    Yielding(boolean canScheduleIdle) {
        this.canScheduleIdle = canScheduleIdle;
    }

    synchronized void observe(BsonDocument serverStatus, DoubleSupplier clientShare) {
        long writesNow = count(serverStatus, "insert") + count(serverStatus, "update") + count(serverStatus, "delete");
        long queriesNow = count(serverStatus, "query");
        long uptimeNow = number(serverStatus, "uptimeMillis");
        double seconds = (uptimeNow - uptimeMillis) / 1000.0;
        if (member == Member.UNOBSERVED || seconds <= 0) {
            member = Member.UNKNOWN;
        } else {
            double writesASecond = (writesNow - writes) / seconds;
            boolean isBusy = queriesNow - queries > seconds * SERVING_QUERIES_A_SECOND
                    || (writesASecond > SERVING_WRITES_A_SECOND
                            && writesASecond * clientShare.getAsDouble() > SERVING_WRITES_A_SECOND);
            boolean wasServing = member == Member.SERVING;
            member = !isBusy
                    ? Member.QUIET
                    : wasServing || member == Member.BUSY_ONCE ? Member.SERVING : Member.BUSY_ONCE;
            if (wasServing != (member == Member.SERVING)) {
                LOG.info(
                        wasServing
                                ? "the build runs flat out again"
                                : "the build slows down, as its member has clients");
            }
        }
        writes = writesNow;
        queries = queriesNow;
        uptimeMillis = uptimeNow;
    }

    /** Called every {@link #DECIDES_EVERY}, with the processor time that the build has had so far. */
    synchronized Decision decide(Duration processorTimeNow) {
        boolean starved =
                isScheduledIdle && processorTimeNow.minus(processorTime).compareTo(STARVED_BELOW) < 0;
        processorTime = processorTimeNow;
        ordinaryDecisionsLeft = starved ? DECISIONS_AFTER_STARVING : Math.max(0, ordinaryDecisionsLeft - 1);
        boolean mayBeServing = member != Member.UNOBSERVED && member != Member.QUIET;
        isScheduledIdle = canScheduleIdle && mayBeServing && ordinaryDecisionsLeft == 0;
        double servingShare = isScheduledIdle ? SHARE_WHEN_SCHEDULED_IDLE : SHARE_OTHERWISE;
        return new Decision(isScheduledIdle, member == Member.SERVING ? servingShare : 1);
    }

    /** A secondary counts what it replicates apart. */
    private static long count(BsonDocument serverStatus, String operation) {
        return Stream.of("opcounters", "opcountersRepl")
                .mapToLong(counters -> number(serverStatus.getDocument(counters, new BsonDocument()), operation))
                .sum();
    }

    private static long number(BsonDocument document, String name) {
        return document.getNumber(name, new BsonInt64(0)).longValue();
    }
}
