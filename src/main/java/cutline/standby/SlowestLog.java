package cutline.standby;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The group whose log was furthest behind in a view of a store. The window cannot grow before that log does, which one
 * request tells, where a view takes two for each group.
 *
 * @param group null if no log was running
 */
record SlowestLog(Archive archive, @Nullable GroupView group, Clock clock, Duration seenAt) {
    /** The ledger and the withdrawals move the window too. */
    private static final Duration VIEW_AT_LEAST_EVERY = Duration.ofSeconds(5);

    static SlowestLog in(ArchiveView view, List<Group> counted, Clock clock) {
        GroupView slowest = view.groups().stream()
                .filter(group -> counted.contains(group.group())
                        && group.log().openEpoch().isPresent())
                .min(Comparator.comparing(group -> group.log().settled()))
                .orElse(null);
        return new SlowestLog(new Archive(view.store()), slowest, clock, clock.uptime());
    }

    boolean callsForNewView() {
        return clock.since(seenAt).compareTo(VIEW_AT_LEAST_EVERY) >= 0
                || (group != null
                        && archive.log(group.group().id()).tail().index()
                                != group.logTail().index());
    }
}
