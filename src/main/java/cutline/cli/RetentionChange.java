package cutline.cli;

import com.google.common.collect.Comparators;
import cutline.archive.ArchiveView;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.cli.input.Times;
import cutline.control.Settings;
import cutline.control.Settings.Shortening;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a new {@code --retain} does to the history that a store holds. A shorter one begins only after a fixed grace, and
 * until then the longer one stays in force.
 *
 * @param inForce how long history is kept now
 * @param pending a shortening that was agreed earlier, and has not begun
 */
record RetentionChange(
        ArchiveView history, Duration inForce, @Nullable Shortening pending, Duration wanted, Instant now) {
    static final Duration GRACE = Duration.ofDays(1);

    /** The saved settings go along to another store, which may hold more history than they would have kept. */
    static RetentionChange of(
            ArchiveView history, Optional<Settings> saved, boolean isSameStore, Duration wanted, Instant now) {
        Duration inForce = saved.map(Settings::retain).orElse(wanted);
        Duration held = history.window().spans().stream()
                .findFirst()
                .map(oldest -> Duration.between(oldest.from().instant(), now))
                .orElse(Duration.ZERO);
        // The floor trails in steps, so a store that was kept for just as long holds a little more.
        boolean heldMore =
                !isSameStore && held.compareTo(Comparators.max(inForce, wanted).plus(GRACE)) > 0;
        return heldMore
                ? new RetentionChange(history, held.plus(GRACE), null, wanted, now)
                : new RetentionChange(
                        history, inForce, saved.map(Settings::shortening).orElse(null), wanted, now);
    }

    boolean needsConsent() {
        return shortens() && (pending == null || wanted.compareTo(pending.retain()) < 0);
    }

    Settings applyTo(Settings settings) {
        if (!shortens()) {
            return settings.retaining(wanted, null);
        }
        Instant from = pending == null || needsConsent() ? now.plus(GRACE) : pending.from();
        return settings.retaining(inForce, new Shortening(wanted, from));
    }

    String plan() {
        Instant from = now.plus(GRACE);
        ClusterTime floor = ClusterTime.endOfSecond(from.minus(wanted));
        List<Span> going = history.window().spans().stream()
                .filter(span -> span.from().isBefore(floor))
                .map(span -> new Span(span.from(), span.to().min(floor)))
                .toList();
        long backups = history.ledger().unexpired().stream()
                .map(Outcome::time)
                .filter(Objects::nonNull)
                .filter(time -> time.isBefore(floor))
                .count();
        return "History would be kept for " + Units.span(wanted) + " instead of " + Units.span(inForce) + ", from "
                + from + ".\nOf what can be restored now, that gives up: " + Times.wholeSeconds(going) + " ("
                + Units.count(backups, "backup")
                + ").\nUntil then nothing goes early, and a longer --retain takes it back.";
    }

    private boolean shortens() {
        return wanted.compareTo(inForce) < 0 && !history.ledger().backups().isEmpty();
    }
}
