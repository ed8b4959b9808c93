package cutline.restore.preview;

import cutline.restore.plan.Name;
import cutline.restore.plan.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restore would do by one route. Sizes and times are estimates.
 *
 * @param reason why this route, as a clause
 * @param lines one for each collection or view that would change, in order of name
 * @param untouched how many collections would stay as they are
 * @param diskBytes the most that one member needs beside its data, before compression and indexes
 * @param blocked for how long user writes would be blocked; null if they would not be
 */
public record Forecast(
        Request.Method method,
        String reason,
        List<Line> lines,
        int untouched,
        long diskBytes,
        Duration duration,
        @Nullable Duration blocked) {

    public enum Action {
        REWIND,
        LOAD,
        REPLACE,
        RENAME,
        CREATE,
        REDEFINE,
        DROP
    }

    /** @param documents how many would be rewritten or loaded */
    public record Line(Name name, Action action, long documents, long bytes, String detail) {}

    Forecast with(List<Line> others) {
        return new Forecast(method, reason, others, untouched, diskBytes, duration, blocked);
    }

    Forecast because(String why) {
        return new Forecast(method, why, lines, untouched, diskBytes, duration, blocked);
    }
}
