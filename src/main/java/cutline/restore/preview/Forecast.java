package cutline.restore.preview;

import cutline.control.Expectation;
import cutline.past.Name;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore would do by one route. Sizes and times are estimates.
 *
 * @param reason why this route, as a clause
 * @param lines one for each collection or view that would change, in order of name
 * @param untouched how many collections would stay as they are
 * @param restarted the members that would restart
 * @param diskBytes the most that one member needs beside its data. Until it is sampled, that is only what is staged, uncompressed
 * @param modelled by fixed rates
 * @param expected the same, as this cluster's past restores correct it
 * @param blocks whether user writes would be blocked
 * @param measured see {@link Expectation#measured}
 * @param hardware null unless it has been measured, and sets the time of filling some shard
 */
public record Forecast(
        Request.Method method,
        String reason,
        List<Line> lines,
        int untouched,
        List<String> restarted,
        long diskBytes,
        Timing modelled,
        Timing expected,
        boolean blocks,
        List<String> measured,
        @Nullable HardwareBound hardware) {

    public enum Action {
        REWIND,
        LOAD,
        WRITE,
        REPLACE,
        RENAME,
        CREATE,
        REDEFINE,
        DROP;

        /** Whether the collection is made anew from the backup. */
        public boolean fills() {
            return this == LOAD || this == WRITE;
        }
    }

    /** @param documents how many would be rewritten, loaded or written */
    public record Line(Name name, Action action, long documents, long bytes, String detail) {}

    public Duration duration() {
        return expected.total();
    }

    /** The largest part of the time, in a few words. */
    public String bound() {
        return hardware != null && expected.isMostlyFilling()
                ? hardware.filling().bound()
                : expected.bound();
    }

    /** For how long user writes would be blocked, if at all. */
    public @Nullable Duration blocked(Scope scope) {
        if (!blocks) {
            return null;
        }
        return method == Request.Method.REWIND && !scope.whole() ? expected.inLastRound() : expected.live();
    }

    public Expectation forRestore(String id) {
        return new Expectation(
                id, modelled.effort(), expected.total(), expected.beforeBytes(), expected.afterBytes(), measured);
    }

    Forecast needing(long sampledDiskBytes) {
        return new Forecast(
                method,
                reason,
                lines,
                untouched,
                restarted,
                sampledDiskBytes,
                modelled,
                expected,
                blocks,
                measured,
                hardware);
    }

    Forecast with(List<Line> others) {
        return new Forecast(
                method, reason, others, untouched, restarted, diskBytes, modelled, expected, blocks, measured,
                hardware);
    }

    public Forecast because(String why) {
        return new Forecast(
                method, why, lines, untouched, restarted, diskBytes, modelled, expected, blocks, measured, hardware);
    }
}
