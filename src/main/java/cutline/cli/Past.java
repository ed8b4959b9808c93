package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.KeptBackup;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the commands that look into the past share. */
final class Past {
    private static final Duration LOG_LAG = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(100);

    private Past() {}

    /** A second that has only just passed will be in the store in a moment, so it is waited for rather than refused. */
    static void awaitIfRecent(Archive source, List<String> names, ClusterTime time) {
        Clock clock = new SystemClock();
        if (Duration.between(time.instant(), clock.now()).compareTo(LOG_LAG) > 0
                || time.instant().isAfter(clock.now())) {
            return;
        }
        Duration start = clock.uptime();
        while (endsBefore(source.view().about(names).window().spans(), time)
                && clock.since(start).compareTo(LOG_LAG) < 0) {
            clock.sleep(POLL);
        }
    }

    /** {@code typed} is an id or a label. It refuses a label that several have, as the newest need not be the one meant. */
    static String idOfBackup(ArchiveView view, String typed) {
        String name = ShortName.clean(typed);
        List<String> labelled = view.backup(name).isPresent()
                ? List.of()
                : Stream.concat(
                                view.kept().backups().stream().map(KeptBackup::outcome),
                                view.ledger().unexpired().stream())
                        .filter(backup -> backup.label().equals(Optional.of(name)))
                        .map(Outcome::id)
                        .distinct()
                        .toList();
        if (labelled.size() > 1) {
            throw new Refused(labelled.size() + " backups have the label '" + name
                    + "'; give the id of one. The newest first: " + Units.some(labelled.reversed()));
        }
        return labelled.isEmpty() ? name : labelled.getFirst();
    }

    static ClusterTime timeOfBackup(ArchiveView view, String typed) {
        String id = idOfBackup(view, typed);
        Outcome backup = view.backup(id)
                .or(() -> view.kept().backup(id).map(KeptBackup::outcome))
                .orElseThrow(() -> new Refused(
                        Refused.Kind.TIME, "the store has no finished backup " + id + "; 'cutline list' shows them"));
        ClusterTime time = backup.time();
        if (time == null) {
            throw new Refused(Refused.Kind.TIME, "backup " + id + " failed: " + backup.reason());
        }
        return time;
    }

    private static boolean endsBefore(List<Span> spans, ClusterTime time) {
        return !spans.isEmpty() && spans.getLast().to().isBefore(time);
    }
}
