package cutline.control;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The renames, for the kept backups, copies and earlier stores that outlive the log. The creations and drops tell a name's next
 * user from a copy of its last one. Each group has a row of each, so that scratch collections crowd out no rename.
 */
public final class PastRenames {
    /** With the longest names, that many still fit into a row. */
    private static final int MOST_IN_A_ROW = 10_000;

    private final Rows<OfGroup> renames;
    private final Rows<OfGroup> creationsAndDrops;

    /** Each name is {@code DB.COLLECTION}. A creation has no {@code from}, and a drop has neither name. One name twice says that it had that name then. */
    public record Rename(
            UUID collection,
            @Nullable String from,
            @Nullable String to,
            ClusterTime time) {}

    /** @param renames the newest first */
    public record OfGroup(List<Rename> renames) {}

    public PastRenames(Control control) {
        this.renames = new Rows<>(control.table(), "renames/", OfGroup.class);
        this.creationsAndDrops = new Rows<>(control.table(), "creations-and-drops/", OfGroup.class);
    }

    /** Only the oldest of a full row go, since a copy of the store may reach back any distance. */
    public void add(Group group, List<Rename> found) {
        // First, so that no drop is on record without its name.
        add(renames, group, found.stream().filter(each -> each.from() != null).toList());
        add(
                creationsAndDrops,
                group,
                found.stream().filter(each -> each.from() == null).toList());
    }

    public List<Rename> of(Group group) {
        return Stream.of(creationsAndDrops, renames)
                .flatMap(rows -> rows.value(group.id()).stream())
                .flatMap(row -> row.renames().stream())
                .toList();
    }

    public List<Rename> all() {
        return Stream.of(creationsAndDrops, renames)
                .flatMap(rows -> rows.list().stream())
                .flatMap(row -> row.value().renames().stream())
                .toList();
    }

    private static void add(Rows<OfGroup> rows, Group group, List<Rename> found) {
        rows.change(
                group.id(),
                new OfGroup(List.of()),
                known -> new OfGroup(Stream.concat(known.renames().stream(), found.stream())
                        .distinct()
                        .sorted(Comparator.comparing(Rename::time).reversed())
                        .limit(MOST_IN_A_ROW)
                        .toList()));
    }
}
