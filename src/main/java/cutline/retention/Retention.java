package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One group's share of retention, in rounds. A round deletes the garbage that the last one found, and then looks for
 * more, so the time between rounds is the grace given to readers that cannot pin. The leading group also raises the floor
 * and clears up after removed shards.
 */
public final class Retention {
    private final Archive archive;
    private final Group group;
    private final Map<Group, Sweep> sweeps = new HashMap<>();
    private final List<Garbage> found = new ArrayList<>();

    public Retention(Archive archive, Group group) {
        this.archive = archive;
        this.group = group;
    }

    public void round(Duration retain) {
        found.removeIf(garbage -> garbage.tryDelete(archive));
        List<Group> toSweep = new ArrayList<>(List.of(group));
        if (group.leads()) {
            toSweep.addAll(expire(new Expiry(archive, retain)));
        }
        if (found.isEmpty()) {
            toSweep.forEach(each -> found.add(
                    sweeps.computeIfAbsent(each, _ -> new Sweep(archive, each)).find()));
        }
    }

    /** Returns the groups that have gone. */
    private List<Group> expire(Expiry expiry) {
        LedgerState ledger = expiry.apply();
        List<GroupView> gone = new ArchiveView(archive, ledger)
                .groups().stream()
                        .filter(view -> Expiry.isGone(view, ledger.floor()))
                        .toList();
        gone.forEach(expiry::retire);
        return gone.stream().map(GroupView::group).toList();
    }
}
