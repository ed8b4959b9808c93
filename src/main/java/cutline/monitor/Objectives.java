package cutline.monitor;

import cutline.archive.Archive;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.Goals;
import cutline.control.KeptLocks;
import cutline.control.RecoveryEstimate;
import cutline.control.Rows;
import cutline.restore.preview.RecoveryForecast;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's goals, and how it stands against them.
 *
 * @param recovery null without an objective for it, or before the first backup
 */
public record Objectives(Goals goals, @Nullable RecoveryEstimate recovery, KeptLocks locks) {
    public static final Objectives NONE = new Objectives(Goals.NONE, null, KeptLocks.NONE);

    /** If {@code probe} gets no new estimate from {@code archive} in its time, the last one stands. */
    static Objectives of(Control control, Optional<Archive> archive, Probe<Optional<RecoveryEstimate>> probe) {
        Goals goals = Goals.of(control);
        KeptLocks locks = control.settings()
                .value(Rows.ONLY)
                .map(settings -> KeptLocks.of(control, settings.store()))
                .orElse(KeptLocks.NONE);
        if (goals.recovery() == null) {
            return new Objectives(goals, null, locks);
        }
        return new Objectives(
                goals,
                archive.flatMap(own -> probe.ask(new RecoveryForecast(control, own)::current)
                                .join())
                        .orElseGet(() -> RecoveryEstimate.rows(control).value(Rows.ONLY))
                        .orElse(null),
                locks);
    }

    Optional<Finding> finding() {
        Duration objective = goals.recovery();
        if (objective == null || recovery == null || recovery.duration().toSeconds() <= objective.toSeconds()) {
            return Optional.empty();
        }
        return Optional.of(
                Finding.warning(
                        "Restoring the whole cluster would miss the objective of " + Units.span(objective) + ": "
                                + recovery.describe() + ".",
                        "'cutline restore --time latest --method files --dry-run' says what costs most, or what stands in the way."));
    }
}
