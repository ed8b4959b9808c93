package cutline.restore.preview;

import cutline.past.Name;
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
 * @param restarted the members that would restart
 * @param diskBytes the most that one member needs beside its data, before compression and indexes
 * @param blocked for how long user writes would be blocked; null if they would not be
 */
public record Forecast(
        Request.Method method,
        String reason,
        List<Line> lines,
        int untouched,
        List<String> restarted,
        long diskBytes,
        Duration duration,
        @Nullable Duration blocked) {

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

    Forecast with(List<Line> others) {
        return new Forecast(method, reason, others, untouched, restarted, diskBytes, duration, blocked);
    }

    public Forecast because(String why) {
        return new Forecast(method, why, lines, untouched, restarted, diskBytes, duration, blocked);
    }
}
