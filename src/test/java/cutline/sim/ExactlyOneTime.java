package cutline.sim;

import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Promise 1. A done backup, and any time that the store offers, folds to what a snapshot at that time holds. */
record ExactlyOneTime(World world) {
    /** {@code acknowledged} is each group's majority point from before the backup was asked for. */
    void checkDone(String backup, ClusterTime time, List<ClusterTime> acknowledged) {
        for (ClusterTime earlier : acknowledged) {
            Violation.unless(
                    !time.isBefore(earlier), this, "%s cut at %s, before a write at %s", backup, time, earlier);
        }
        ArchiveView view = world.archive.view();
        if (!time.isBefore(view.ledger().floor())) {
            Violation.unless(view.window().contains(time), this, "%s is done, but %s is not restorable", backup, time);
            check(view, time);
        }
    }

    void checkWindow() {
        ArchiveView view = world.archive.view();
        for (Span span : view.window().spans()) {
            check(view, span.from());
            check(view, span.to());
        }
    }

    /** Whether {@link #check} would pass. A violation ends the run even if it is caught, so this is the way to ask. */
    boolean holds(ArchiveView view, ClusterTime time) {
        return view.groupsAt(time).size() == world.groups.size()
                && world.groups.stream()
                        .allMatch(source -> fold(view, source, time).equals(source.stateAt(time)));
    }

    void check(ArchiveView view, ClusterTime time) {
        List<GroupView> groups = view.groupsAt(time);
        Violation.unless(groups.size() == world.groups.size(), this, "only %d groups count at %s", groups.size(), time);
        for (FakeGroup source : world.groups) {
            Map<Key, String> folded = fold(view, source, time);
            Violation.unless(
                    folded.equals(source.stateAt(time)),
                    this,
                    "%s at %s folds to %s, not %s",
                    source.group.name(),
                    time,
                    folded,
                    source.stateAt(time));
        }
    }

    private Map<Key, String> fold(ArchiveView view, FakeGroup source, ClusterTime time) {
        Map<Key, String> folded = new TreeMap<>();
        try {
            new GroupAt(world.store, view.group(source.group.id()).orElseThrow().sourcesAt(time))
                    .documents(KeyRange.of(FakeGroup.COLLECTION))
                    .toList()
                    .forEach(document -> folded.put(document.key(), FakeGroup.jsonOf(document.bytes())));
        } catch (Failure unreadable) {
            Violation.unless(false, this, "%s at %s: %s", source.group.name(), time, unreadable.getMessage());
        }
        return folded;
    }
}
