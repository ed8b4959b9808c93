package cutline.control;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What was forecast for the latest restore. It gives the time left, and afterwards shows how far out the model was.
 *
 * @param modelled before any correction by earlier restores
 * @param beforeBytes the part of {@code total} before the groups count any bytes
 * @param afterBytes the part after they have counted all
 * @param measured the resources of which the model had measurements; absent from an earlier release's
 */
public record Expectation(
        String restore,
        Effort modelled,
        Duration total,
        Duration beforeBytes,
        Duration afterBytes,
        @Nullable List<String> measured) {
    @Override
    public List<String> measured() {
        return Objects.requireNonNullElse(measured, List.of());
    }

    public static Optional<Expectation> of(Control control, String restore) {
        return rows(control).value(Rows.ONLY).filter(latest -> latest.restore.equals(restore));
    }

    public Row<Expectation> save(Control control) {
        return rows(control).put(Rows.ONLY, this);
    }

    private static Rows<Expectation> rows(Control control) {
        return new Rows<>(control.table(), "forecast", Expectation.class);
    }
}
