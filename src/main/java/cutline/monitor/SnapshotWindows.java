package cutline.monitor;

import cutline.base.Units;
import cutline.monitor.MemberExam.Seen;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Says how far back a rewind is fast. A short window spoils nothing, so it is advice and no warning. */
final class SnapshotWindows {
    /** Ten minutes of damage, with time to notice it and to decide. */
    private static final Duration WANTED = Duration.ofMinutes(30);

    private SnapshotWindows() {}

    static Finding examine(List<Seen> members) {
        Seen shortest =
                members.stream().min(Comparator.comparing(Seen::snapshotWindow)).orElseThrow();
        String reach = "Snapshots: a rewind of up to " + Units.span(shortest.snapshotWindow())
                + " can read the primaries, and not the store's images.";
        return Finding.good(
                shortest.snapshotWindow().compareTo(WANTED) >= 0
                        ? reach
                        : reach + " For " + Units.span(WANTED) + ", set minSnapshotHistoryWindowInSeconds to "
                                + WANTED.toSeconds()
                                + " on every member. A million updates in the window take about 650 MB of its disk.");
    }
}
