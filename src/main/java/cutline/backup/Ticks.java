package cutline.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.control.BackupRules;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.store.MissingObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts scheduled backups, on the database's clock. The id comes from the tick, so it runs once however many agents
 * try. Ticks that could not start are made up by one backup, as soon as one can.
 */
public final class Ticks {
    private static final Duration FULL_EVERY = Duration.ofDays(7);
    private static final Duration CLOCKS_MAY_DIFFER = Duration.ofSeconds(30);
    private static final String ID_SUFFIX = "scheduled";
    private static final String STARTED_BY = "the schedule";

    private final Control control;
    private final String host;
    private String lastPostponed = "";

    public Ticks(Control control, String host) {
        this.control = control;
        this.host = host;
    }

    public void startIfDue(ControlSnapshot controlSnapshot, Archive archive) {
        Row<Settings> settings = controlSnapshot.settings();
        if (settings != null && countsFrom(settings).isAfter(settings.readAt().plus(CLOCKS_MAY_DIFFER))) {
            // A primary's clock was fast, and no tick would be due until that time came round.
            control.settings().replace(settings, settings.value().after(settings.readAt()));
            return;
        }
        Optional<Instant> due = Optional.ofNullable(settings)
                .flatMap(row -> latestDue(row, controlSnapshot.rules().fullCopy()));
        if (settings == null || due.isEmpty()) {
            return;
        }
        Instant tick = due.get();
        String id = Operation.id(tick, ID_SUFFIX);
        if (id.equals(lastPostponed) && controlSnapshot.operation() != null) {
            return;
        }
        try {
            if (control.operations().result(id).isEmpty()) {
                BackupRequest request = new BackupRequest(
                        needsFull(archive, controlSnapshot.rules().fullCopy(), tick),
                        controlSnapshot.rules().bytesPerSecond());
                Backups.start(control, Backups.operation(id, STARTED_BY, settings.readAt(), request));
            }
        } catch (Refused refused) {
            if (!id.equals(lastPostponed)) {
                control.cappedTables().post(id, host, "postponed: " + refused.getMessage());
                lastPostponed = id;
            }
            return;
        }
        control.settings()
                .update(
                        Rows.ONLY,
                        now -> Objects.equals(now.lastTick(), settings.value().lastTick()) ? now.after(tick) : now);
    }

    private static Optional<Instant> latestDue(Row<Settings> settings, BackupRules.@Nullable FullCopy full) {
        Instant from = countsFrom(settings);
        Optional<Instant> ordinary =
                Optional.ofNullable(settings.value().schedule()).flatMap(cron -> latest(cron, from, settings.readAt()));
        Optional<Instant> ofFull = Optional.ofNullable(full)
                .flatMap(copy -> latest(copy.schedule(), Comparators.max(from, copy.since()), settings.readAt()));
        return Stream.concat(ordinary.stream(), ofFull.stream()).max(Comparator.naturalOrder());
    }

    private static Optional<Instant> latest(String cron, Instant after, Instant now) {
        Schedule schedule = new Schedule(cron);
        Optional<Instant> due = Optional.empty();
        Optional<Instant> next = schedule.firstAfter(after);
        while (next.isPresent() && !next.get().isAfter(now)) {
            due = next;
            next = schedule.firstAfter(next.get());
        }
        return due;
    }

    private static Instant countsFrom(Row<Settings> settings) {
        return Objects.requireNonNullElse(settings.value().lastTick(), settings.writtenAt());
    }

    static boolean needsFull(Archive archive, BackupRules.@Nullable FullCopy full, Instant tick) {
        List<Outcome> backups = archive.contents().backups();
        if (full != null) {
            return needsFull(backups, full, tick);
        }
        Predicate<Instant> isOverdue = fullCopies(backups).findAny().isEmpty()
                ? time -> !hasRecentCopies(archive, time)
                : time -> fullCopies(backups).noneMatch(taken -> isWithinAWeek(taken, time));
        // An outcome does not say whether it was to be full. It was if one was overdue, and none was cancelled just
        // before.
        Instant cancelled = cancelledTicks(backups)
                .filter(isOverdue)
                .sorted()
                .reduce(Instant.EPOCH, (last, next) -> isWithinAWeek(last, next) ? last : next);
        return (cancelled.isAfter(tick) || !isWithinAWeek(cancelled, tick)) && isOverdue.test(tick);
    }

    private static boolean isWithinAWeek(Instant copy, Instant tick) {
        return copy.plus(FULL_EVERY).isAfter(tick);
    }

    /** By when they were due, as a full copy that was waiting for the lock has not been cancelled. */
    private static Stream<Instant> cancelledTicks(List<Outcome> backups) {
        return backups.stream()
                .filter(backup -> !backup.isDone() && !backup.failedByItself())
                .flatMap(backup -> Operation.timeIn(backup.id(), ID_SUFFIX).stream());
    }

    /** A short retention lets the last full copy's outcome go, but each base names the copy that it descends from. */
    private static boolean hasRecentCopies(Archive archive, Instant tick) {
        try {
            ArchiveView view = archive.view();
            List<Span> spans = view.window().spans();
            // A copy that seems to lie ahead was made under a fast clock, and may be of any age.
            Range<Instant> recent = Range.openClosed(tick.minus(FULL_EVERY), tick.plus(CLOCKS_MAY_DIFFER));
            return !spans.isEmpty()
                    && view.window().groupsAt(spans.getLast().to()).stream()
                            .map(group -> view.group(group.id()).orElseThrow())
                            .map(group -> group.lineOf(group.bases().getLast()).instant())
                            .allMatch(copied -> recent.contains(copied));
        } catch (Damaged | MissingObject | Refused noReasonToSkipTheTick) {
            return false;
        }
    }

    /** A full copy that fails is made up at the next tick. One that is cancelled waits for its next day and hour. */
    static boolean needsFull(List<Outcome> backups, BackupRules.FullCopy full, Instant tick) {
        // The last full copy may have expired. It was not missed, unless a backup that has not expired says so.
        Instant known = backups.stream()
                .filter(backup -> backup.bases().isEmpty() || backup.full())
                .map(Outcome::endedAt)
                .min(Comparator.naturalOrder())
                .orElse(full.since());
        Instant settled = Stream.concat(fullCopies(backups), cancelledTicks(backups))
                .reduce(Comparators.max(full.since(), known), Comparators::max);
        return new Schedule(full.schedule())
                .firstAfter(settled)
                .filter(due -> !due.isAfter(tick))
                .isPresent();
    }

    /** A backup's cluster time may be ahead of the time of day, and so may the clock of the agent that ended it. */
    private static Stream<Instant> fullCopies(List<Outcome> backups) {
        return backups.stream()
                .filter(Outcome::full)
                .flatMap(
                        backup -> Optional.ofNullable(backup.time())
                                .map(time -> Comparators.min(time.instant(), backup.endedAt()))
                                .stream());
    }
}
