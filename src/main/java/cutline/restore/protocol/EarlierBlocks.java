package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Rows;
import java.time.Duration;

/**
 * For how long a restore had blocked writes when it last went back to preparing.
 *
 * @param lastSince when the latest of those blocks began, so that none counts twice
 */
public record EarlierBlocks(String operation, ClusterTime lastSince, Duration total) {
    /** The block of {@code state} has been lifted by {@code now}. */
    static void add(Control control, State state, ClusterTime now) {
        ClusterTime since = state.block().since();
        rows(control)
                .change(
                        Rows.ONLY,
                        new EarlierBlocks("", ClusterTime.MIN, Duration.ZERO),
                        last -> since.isAfter(last.lastSince)
                                ? new EarlierBlocks(
                                        state.operation(),
                                        since,
                                        last.totalOf(state).plus(state.block().longestIfOverAt(now)))
                                : last);
    }

    static Duration of(Control control, State state) {
        return rows(control).value(Rows.ONLY).map(last -> last.totalOf(state)).orElse(Duration.ZERO);
    }

    private Duration totalOf(State state) {
        return operation.equals(state.operation()) ? total : Duration.ZERO;
    }

    private static Rows<EarlierBlocks> rows(Control control) {
        return new Rows<>(control.table(), "restore/earlier-blocks", EarlierBlocks.class);
    }
}
