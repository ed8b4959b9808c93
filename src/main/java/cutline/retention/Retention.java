package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One group's share of retention, in rounds. A round deletes what both it and the last one found to be garbage, so
 * the time between rounds is the grace given to readers that cannot pin. The second look is for a bucket that was put back
 * in between, where the same objects are needed again. The leading group also raises the floor and clears up after removed
 * shards.
 */
public final class Retention {
    private final Archive archive;
    private final Group group;
    private final Map<Group, Sweep> sweeps = new HashMap<>();
    private final Map<Group, Garbage> found = new LinkedHashMap<>();

    public Retention(Archive archive, Group group) {
        this.archive = archive;
        this.group = group;
    }

    public void round(Duration retain) {
        Set<Group> toSweep = new LinkedHashSet<>(found.keySet());
        toSweep.add(group);
        if (group.leads()) {
            toSweep.addAll(expire(new Expiry(archive, retain)));
        }
        toSweep.forEach(this::sweep);
    }

    private void sweep(Group swept) {
        Garbage earlier = found.getOrDefault(swept, new Garbage(List.of(), List.of()));
        if (earlier.isPinned(archive)) {
            return;
        }
        Garbage now =
                sweeps.computeIfAbsent(swept, _ -> new Sweep(archive, swept)).find();
        if (earlier.alsoIn(now).tryDelete(archive)) {
            Garbage later = now.notIn(earlier);
            found.compute(swept, (_, _) -> later.objects().isEmpty() ? null : later);
        }
    }

    /** Returns the groups that have gone. */
    private List<Group> expire(Expiry expiry) {
        LedgerState ledger = expiry.apply();
        ArchiveView all = new ArchiveView(archive, ledger);
        expiry.releaseRemovedShards(all);
        List<GroupView> gone = all.groups().stream()
                .filter(view -> Expiry.isGone(view, ledger.floor()))
                .toList();
        gone.forEach(expiry::retire);
        return gone.stream().map(GroupView::group).toList();
    }
}
