package cutline.owner;

import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.store.StoreAddress;
import java.util.Optional;

/**
 * Where an agent runs. The control tables keep the site from which each member's agent last used a store. A copy of the disks
 * has those rows too, and its agents find that they are somewhere else.
 *
 * @param mark a digest of what a copy of the member's disk does not bring along
 * @param leads whether the member is of the leading group
 */
public record Site(String host, String mark, boolean leads) {
    private static final String ROWS = "sites/";

    /** Empty if this member's agent has never used the store. */
    Optional<Site> recorded(Control control, StoreAddress store) {
        return rows(control, store).value(host);
    }

    /** Whether this agent could be a newcomer to a copy: it has used no store, and the store has agents that could vouch for it. */
    boolean isStranger(Control control, StoreAddress store) {
        return rows(control, store).list().stream().anyMatch(row -> row.value().leads())
                && new Rows<>(control.table(), ROWS, Site.class)
                        .list().stream().map(Row::value).noneMatch(this::equals);
    }

    void record(Control control, StoreAddress store) {
        rows(control, store).put(host, this);
    }

    static void forgetAll(Control control, StoreAddress store) {
        rows(control, store).deleteAll();
    }

    private static Rows<Site> rows(Control control, StoreAddress store) {
        return new Rows<>(control.table(), ROWS + store + " ", Site.class);
    }
}
