package cutline.backup;

import com.google.common.collect.Comparators;
import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Schedule;
import cutline.control.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;

/**
 * Starts scheduled backups, on the database's clock. The id comes from the tick, so it runs once however many agents
 * try. Ticks that could not start are made up by one backup, as soon as one can.
 */
public final class Ticks {
    private static final Duration FULL_EVERY = Duration.ofDays(7);
    private static final Duration CLOCKS_MAY_DIFFER = Duration.ofSeconds(30);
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
        Optional<Instant> due = Optional.ofNullable(settings).flatMap(Ticks::latestDue);
        if (settings == null || due.isEmpty()) {
            return;
        }
        Instant tick = due.get();
        String id = Operation.id(tick, "scheduled");
        if (id.equals(lastPostponed) && controlSnapshot.operation() != null) {
            return;
        }
        try {
            if (control.operations().result(id).isEmpty()) {
                BackupRequest request = new BackupRequest(needsFull(archive, tick), 0);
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

    private static Optional<Instant> latestDue(Row<Settings> settings) {
        String expression = settings.value().schedule();
        if (expression == null) {
            return Optional.empty();
        }
        Schedule schedule = new Schedule(expression);
        Optional<Instant> due = Optional.empty();
        Optional<Instant> next = schedule.firstAfter(countsFrom(settings));
        while (next.isPresent() && !next.get().isAfter(settings.readAt())) {
            due = next;
            next = schedule.firstAfter(next.get());
        }
        return due;
    }

    private static Instant countsFrom(Row<Settings> settings) {
        return Objects.requireNonNullElse(settings.value().lastTick(), settings.writtenAt());
    }

    /** A backup's cluster time may be ahead of the time of day, and so may the clock of the agent that ended it. */
    private static boolean needsFull(Archive archive, Instant tick) {
        return archive.contents().backups().stream()
                .filter(Outcome::full)
                .flatMap(
                        backup -> Optional.ofNullable(backup.time())
                                .map(time -> Comparators.min(time.instant(), backup.endedAt()))
                                .stream())
                .noneMatch(taken -> taken.plus(FULL_EVERY).isAfter(tick));
    }
}
