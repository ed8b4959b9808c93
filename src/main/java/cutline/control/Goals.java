package cutline.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the operator holds the cluster to. It has a row of its own, which no earlier release rewrites.
 *
 * @param recovery how long mending the loss of the whole cluster may take; null for no objective
 * @param checkEvery within how long the self-check reads every byte; null leaves that to it
 * @param lockKept true if the agents are to lock each kept backup in the bucket until it expires
 */
public record Goals(
        @Nullable Duration recovery,
        @Nullable Duration checkEvery,
        @Nullable Boolean lockKept) {
    public static final Goals NONE = new Goals(null, null, null);

    public boolean locksKept() {
        return Boolean.TRUE.equals(lockKept);
    }

    public static Goals of(Control control) {
        return rows(control).value(Rows.ONLY).orElse(NONE);
    }

    public void save(Control control) {
        rows(control).put(Rows.ONLY, this);
    }

    private static Rows<Goals> rows(Control control) {
        return new Rows<>(control.table(), "goals", Goals.class);
    }
}
