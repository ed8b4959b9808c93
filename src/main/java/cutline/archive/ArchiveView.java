package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;

/** A store's contents at one moment. It needs no cluster. */
public final class ArchiveView {
    private final Archive archive;
    private final LedgerState ledger;
    private final List<GroupView> groups;
    private final Window window;

    public ArchiveView(Archive archive, LedgerState ledger) {
        this.archive = archive;
        this.ledger = ledger;
        this.groups = archive.store().each(ledger.groups(), group -> new GroupView(archive, group, ledger.backups()));
        this.window = new Window(groups.stream().map(GroupView::coverage).toList(), ledger.floor(), ledger.dirty());
    }

    public ObjectStore store() {
        return archive.store();
    }

    public LedgerState ledger() {
        return ledger;
    }

    public Window window() {
        return window;
    }

    public List<GroupView> groups() {
        return groups;
    }

    public Optional<GroupView> group(String id) {
        return groups.stream().filter(view -> view.group().id().equals(id)).findAny();
    }

    public Optional<Outcome> backup(String id) {
        return ledger.backup(id);
    }

    /** The groups that count at {@code time}, the leading one first. Refuses a time that cannot be restored. */
    public List<GroupView> groupsAt(ClusterTime time) {
        if (!window.contains(time)) {
            throw new Refused(time.describe() + " cannot be restored: "
                    + window.nearest(time)
                            .map(nearest -> whyNot(time) + "; the nearest time that can is " + nearest.describe())
                            .orElse("the store holds no finished backup"));
        }
        return window.groupsAt(time).stream()
                .map(group -> group(group.id()).orElseThrow())
                .toList();
    }

    private String whyNot(ClusterTime time) {
        List<Span> spans = window.spans();
        if (time.isBefore(spans.getFirst().from())) {
            return "it is before the oldest time kept";
        }
        if (ledger.dirty().stream().anyMatch(span -> span.contains(time))) {
            return "a restore was changing the cluster then";
        }
        return time.isAfter(spans.getLast().to()) ? "the stored log does not reach it" : "it is in a gap in the log";
    }
}
