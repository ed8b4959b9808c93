package cutline.agent;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Leases;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the agent's reading of the control tables fresh, at little cost to the config group. */
final class ControlReader {
    private static final Logger LOG = LoggerFactory.getLogger(ControlReader.class);

    /** The safety net under the doorbell. The leading group's agents look more often, as they keep the schedule. */
    private static final Duration POLL = Duration.ofSeconds(5);

    private static final Duration LEADING_POLL = Duration.ofSeconds(1);
    private static final Duration SOON = Duration.ofMillis(500);
    private static final Duration SLOW_READ = Duration.ofSeconds(2);

    /** After the config group was away, holders get this long to renew before their leases count as expired. */
    private static final Duration GRACE = Duration.ofSeconds(6);

    private final Control control;
    private final Group group;
    private final Clock clock;
    private volatile ControlSnapshot controlSnapshot = ControlSnapshot.EMPTY;
    private volatile @Nullable Duration inContactSince;
    private Duration nextRead = Duration.ZERO;
    private boolean stale = true;
    private boolean warned;

    ControlReader(Control control, Group group, Clock clock) {
        this.control = control;
        this.group = group;
        this.clock = clock;
    }

    ControlSnapshot controlSnapshot() {
        return controlSnapshot;
    }

    boolean isInContact() {
        return inContactSince != null;
    }

    boolean trustsExpiry() {
        Duration since = inContactSince;
        return since != null && clock.since(since).compareTo(GRACE) >= 0;
    }

    void markStale() {
        stale = true;
    }

    void readIfDue() {
        Duration began = clock.uptime();
        if (!stale && began.compareTo(nextRead) < 0) {
            return;
        }
        try {
            controlSnapshot = control.controlSnapshot(group);
            if (controlSnapshot.leases().stream().anyMatch(Leases::hasExpired)) {
                // A primary that cannot commit still answers reads, in which every lease grows old.
                control.awaitCommits();
            }
            if (inContactSince == null || clock.since(began).compareTo(SLOW_READ) > 0) {
                inContactSince = clock.uptime();
            }
            stale = false;
            warned = false;
            nextRead = clock.uptime().plus(untilWorthReading());
        } catch (MongoException e) {
            inContactSince = null;
            stale = true;
            if (!warned) {
                LOG.warn("cannot read the control tables: {}", e.getMessage());
                warned = true;
            }
        }
    }

    /** A healthy holder renews before this comes round, so watching for expiry adds no reads. */
    private Duration untilWorthReading() {
        return controlSnapshot.leases().stream()
                .filter(row -> row.value().isHeld())
                .map(row -> Leases.TERM.minus(row.age()))
                .map(left -> left.isNegative() ? SOON : left)
                .reduce(group.leads() ? LEADING_POLL : POLL, (a, b) -> a.compareTo(b) < 0 ? a : b);
    }
}
