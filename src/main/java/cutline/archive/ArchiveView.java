package cutline.archive;

import com.google.common.base.Suppliers;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A store's contents at one moment. It needs no cluster. */
public final class ArchiveView {
    private final Archive archive;
    private final LedgerState ledger;
    private final List<Member> members;
    private final Supplier<List<GroupView>> groups;
    private final Supplier<Window> window;

    private record Member(Group group, Supplier<GroupView> view) {}

    public ArchiveView(Archive archive, LedgerState ledger) {
        this(archive, ledger, unread(archive, ledger));
        window();
    }

    private ArchiveView(Archive archive, LedgerState ledger, List<Member> members) {
        this.archive = archive;
        this.ledger = ledger;
        this.members = members;
        this.groups = Suppliers.memoize(
                () -> archive.store().each(members, member -> member.view().get()));
        this.window = Suppliers.memoize(() ->
                new Window(groups.get().stream().map(GroupView::coverage).toList(), ledger.floor(), ledger.dirty()));
    }

    /** Reads each group when it is first asked for, and all of them for the window. */
    static ArchiveView onDemand(Archive archive, LedgerState ledger) {
        return new ArchiveView(archive, ledger, unread(archive, ledger));
    }

    /** The same ledger, with a new look at only those groups whose log is still to reach {@code time}. */
    public ArchiveView nearerTo(ClusterTime time) {
        return new ArchiveView(
                archive,
                ledger,
                members.stream()
                        .map(member -> member.view().get().log().isBehind(time)
                                ? unread(archive, ledger, member.group())
                                : member)
                        .toList());
    }

    public ObjectStore store() {
        return archive.store();
    }

    public LedgerState ledger() {
        return ledger;
    }

    public Window window() {
        return window.get();
    }

    public List<GroupView> groups() {
        return groups.get();
    }

    public Optional<GroupView> group(String id) {
        return members.stream()
                .filter(member -> member.group().id().equals(id))
                .findAny()
                .map(member -> member.view().get());
    }

    public Optional<Outcome> backup(String id) {
        return ledger.backup(id);
    }

    /** The groups that count at {@code time}, the leading one first. Refuses a time that cannot be restored. */
    public List<GroupView> groupsAt(ClusterTime time) {
        if (!window().contains(time)) {
            throw new Refused(time.describe() + " cannot be restored: "
                    + window().nearest(time)
                            .map(nearest -> whyNot(time) + "; the nearest time that can is " + nearest.describe())
                            .orElse("the store holds no finished backup"));
        }
        return window().groupsAt(time).stream()
                .map(group -> group(group.id()).orElseThrow())
                .toList();
    }

    private static List<Member> unread(Archive archive, LedgerState ledger) {
        return ledger.groups().stream()
                .map(group -> unread(archive, ledger, group))
                .toList();
    }

    private static Member unread(Archive archive, LedgerState ledger, Group group) {
        return new Member(group, Suppliers.memoize(() -> archive.group(group, ledger)));
    }

    private String whyNot(ClusterTime time) {
        List<Span> spans = window().spans();
        if (time.isBefore(spans.getFirst().from())) {
            return "it is before the oldest time kept";
        }
        if (ledger.dirty().stream().anyMatch(span -> span.contains(time))) {
            return "a restore was changing the cluster then";
        }
        return time.isAfter(spans.getLast().to()) ? "the stored log does not reach it" : "it is in a gap in the log";
    }
}
