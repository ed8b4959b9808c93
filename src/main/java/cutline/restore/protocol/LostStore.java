package cutline.restore.protocol;

import cutline.base.OldWording;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Rows;
import cutline.explain.HostWork;
import cutline.store.StoreAddress;

/** The latest restore that failed because a store stayed away. Its members keep what they have built for the next try. */
public record LostStore(String operation) {
    /** Call it before the failure is reported. */
    public static void note(Control control, String operation) {
        rows(control).put(Rows.ONLY, new LostStore(operation));
    }

    /** Whether that is why the restore which read {@code store} has failed. An older agent writes no row, and only gives its {@code reason}. */
    public static boolean explains(Control control, String operation, StoreAddress store, String reason) {
        return rows(control)
                        .value(Rows.ONLY)
                        .filter(new LostStore(operation)::equals)
                        .isPresent()
                || (reason.contains(OldWording.blaming(store.describe()))
                        && !LiveAgents.of(control).all().stream().allMatch(agent -> agent.supports(HostWork.FEATURE)));
    }

    private static Rows<LostStore> rows(Control control) {
        return new Rows<>(control.table(), "restore/lost-store", LostStore.class);
    }
}
