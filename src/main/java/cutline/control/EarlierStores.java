package cutline.control;

import cutline.archive.Group;
import cutline.store.StoreAddress;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The other stores that hold the past of the cluster's documents, and that no later {@code forget} reaches. */
public final class EarlierStores {
    private final Control control;
    private final Rows<Left> left;
    private final Rows<Read> read;

    /** @param told set once that store has a note of the move, or has turned out to be another cluster's */
    public record Left(StoreAddress store, @Nullable Boolean told) {}

    /** @param cluster the id of the store's leading group, which each copy of the store has too */
    public record Read(StoreAddress store, String cluster) {}

    public EarlierStores(Control control) {
        this.control = control;
        this.left = new Rows<>(control.table(), "left-stores/", Left.class);
        this.read = new Rows<>(control.table(), "read-stores/", Read.class);
    }

    /** Before the settings name the next one. */
    public void noteLeaving(StoreAddress store) {
        left.put(store.describe(), new Left(store, null));
    }

    /** It may include the one in use. */
    public List<Row<Left>> untold() {
        return left.list().stream().filter(row -> row.value().told() == null).toList();
    }

    /** Does nothing if the cluster has left that store again since. */
    public void markTold(Row<Left> seen) {
        left.replace(seen, new Left(seen.value().store(), true));
    }

    /** Before a restore or a standby loads anything from it. */
    public void noteReading(StoreAddress store, Group leading) {
        read.insert(leading.id() + "/" + store.describe(), new Read(store, leading.id()));
    }

    /** When the cluster last left it, or a little later. */
    public Optional<Instant> leftAt(StoreAddress store) {
        return left.get(store.describe()).map(Row::writtenAt);
    }

    /** The stores that the cluster has left since it left this one, the latest first. */
    public List<StoreAddress> leftAfter(StoreAddress store) {
        Instant since = leftAt(store).orElse(Instant.MAX);
        return left.list().stream()
                .filter(row -> row.writtenAt().isAfter(since))
                .sorted(Comparator.comparing(Row<Left>::writtenAt).reversed())
                .map(row -> row.value().store())
                .toList();
    }

    /** Whether a restore or a standby has read it, and the cluster has never left it. */
    public boolean wasOnlyRead(StoreAddress store) {
        return leftAt(store).isEmpty()
                && read.list().stream()
                        .anyMatch(row -> row.value().store().withLandmarks(null).equals(store.withLandmarks(null)));
    }

    /** Whether the cluster has left a store, or loaded from one. */
    public boolean exist() {
        return !left.list().isEmpty() || !read.list().isEmpty();
    }

    /** It may include the one that the cluster has gone back to. */
    public List<StoreAddress> left() {
        return left.list().stream().map(row -> row.value().store()).toList();
    }

    /** The addresses at which restores have read a store of that cluster. */
    public List<StoreAddress> readOf(Group leading) {
        return read.list().stream()
                .map(Row::value)
                .filter(each -> each.cluster().equals(leading.id()))
                .map(Read::store)
                .toList();
    }

    /** Whether a store with this leading group is one of the cluster's own, or a copy of one. */
    public boolean isOwn(Group leading) {
        return control.leases().all().stream()
                .anyMatch(lease -> lease.value().group().id().equals(leading.id()));
    }
}
