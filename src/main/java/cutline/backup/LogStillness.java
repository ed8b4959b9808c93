package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import java.time.Duration;

/** Tells from the store alone that a cluster is gone: no backup can end while its leading group's log stands still. */
public final class LogStillness {
    /** Longer than any agent that is left takes to fail the backup. */
    public static final Duration LONGEST = Duration.ofMinutes(2);

    private final Clock clock;
    private long appends = -1;
    private Duration since = Duration.ZERO;

    public LogStillness(Clock clock) {
        this.clock = clock;
    }

    public boolean hasLasted(Archive archive) {
        long before = appends;
        // Should the store not answer, the time starts again: no log could move meanwhile.
        appends = -1;
        Duration now = clock.uptime();
        appends = archive.ledger().read().groups().stream()
                .filter(Group::leads)
                .mapToLong(group -> archive.log(group.id()).tail().appends())
                .sum();
        if (appends != before) {
            since = clock.uptime();
        }
        return now.minus(since).compareTo(LONGEST) > 0;
    }

    public static String describe() {
        return "the cluster's log has stood still for " + LONGEST.toMinutes() + " minutes";
    }
}
