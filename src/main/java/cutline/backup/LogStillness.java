package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.Clock;
import java.time.Duration;
import java.time.Instant;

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

    /** The same at one look, by this host's clock. So it is only good for what is shown. */
    public static boolean isLongPast(ArchiveView view, Instant now) {
        return view.groups().stream()
                .filter(group -> group.group().leads() && !group.log().epochs().isEmpty())
                .map(GroupView::log)
                .anyMatch(log -> log.readThrough()
                        .instant()
                        .minus(log.clockAhead())
                        .plus(LONGEST)
                        .isBefore(now));
    }

    public static String describe() {
        return "the cluster's log has stood still for " + LONGEST.toMinutes() + " minutes";
    }
}
