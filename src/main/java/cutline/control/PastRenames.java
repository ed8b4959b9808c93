package cutline.control;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The renames since the oldest kept backup, in one row for each group. That backup outlives the log that shows them. */
public final class PastRenames {
    /** With the longest names, that many still fit into a row. */
    private static final int MOST_FOR_A_GROUP = 10_000;

    private final Rows<OfGroup> rows;

    /** Each name is {@code DB.COLLECTION}. */
    public record Rename(UUID collection, String from, String to, ClusterTime time) {}

    /** @param renames the newest first */
    public record OfGroup(List<Rename> renames) {}

    public PastRenames(Control control) {
        this.rows = new Rows<>(control.table(), "renames/", OfGroup.class);
    }

    /** It also drops those before {@code earliest}. */
    public void add(Group group, List<Rename> renames, ClusterTime earliest) {
        while (true) {
            Optional<Row<OfGroup>> row = rows.get(group.id());
            List<Rename> known = row.map(Row::value).map(OfGroup::renames).orElse(List.of());
            List<Rename> all = Stream.concat(known.stream(), renames.stream())
                    .filter(rename -> !rename.time().isBefore(earliest))
                    .distinct()
                    .sorted(Comparator.comparing(Rename::time).reversed())
                    .limit(MOST_FOR_A_GROUP)
                    .toList();
            if (all.equals(known)
                    || rows.writeOver(row, group.id(), new OfGroup(all)).isPresent()) {
                return;
            }
        }
    }

    public List<Rename> all() {
        return rows.list().stream()
                .flatMap(row -> row.value().renames().stream())
                .toList();
    }
}
