package cutline.owner;

import cutline.base.Refused;
import cutline.chain.Link;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.store.StoreAddress;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What has been decided about a store that is not plainly this cluster's. It is one control row, so a copy of the
 * cluster says it to itself alone.
 *
 * @param refusal why the cluster stands back from the store, and what to type
 * @param lasting whether only an operator ends the refusal: the log is from another timeline, whose cluster may just be down for a while
 * @param goesOnAfter the stored log may be carried on, after a gap, while it has exactly this many appends
 * @param staleOperation a restore that came back with old disks, and may have ended already
 */
public record Standing(
        StoreAddress store,
        @Nullable String refusal,
        boolean lasting,
        @Nullable Long goesOnAfter,
        @Nullable String staleOperation) {

    /** Why the cluster stands back from the store in its settings, if it does. It reads only the control tables. */
    public static Optional<String> refusal(Control control) {
        return rows(control)
                .value(Rows.ONLY)
                .filter(standing -> standing.refusal() != null
                        && control.settings()
                                .value(Rows.ONLY)
                                .filter(settings -> settings.store().equals(standing.store()))
                                .isPresent())
                .map(Standing::refusal);
    }

    public static void requireNoRefusal(Control control) {
        refuse(refusal(control));
    }

    static void refuse(Optional<String> refusal) {
        refusal.ifPresent(reason -> {
            throw new Refused(reason);
        });
    }

    /** Ends a copy's backup in its own tables alone: one with the same id may be running in the store's cluster. */
    public static Result refuseBackup(Control control, String id, String reason) {
        return control.operations()
                .finish(new Result(id, Operation.Kind.BACKUP, false, null, reason, 0, 0, true, Refused.Kind.OTHER));
    }

    boolean goesOnFrom(Link<?, ?> logTail) {
        return goesOnAfter != null && goesOnAfter == logTail.appends();
    }

    static Standing toward(Control control, StoreAddress store) {
        return toward(rows(control).value(Rows.ONLY), store);
    }

    static Standing toward(Optional<Standing> decided, StoreAddress store) {
        return decided.filter(standing -> standing.store().equals(store))
                .orElse(new Standing(store, null, false, null, null));
    }

    static Rows<Standing> rows(Control control) {
        return new Rows<>(control.table(), "standing", Standing.class);
    }
}
