package cutline.past;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.run.RunReader;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The way in for a reader of the past. What it gives refuses withdrawn times and leaves out erased documents, unless the method
 * says otherwise. {@code LayersTest} lists the few classes that may ask for more.
 */
public final class Reading {
    private Reading() {}

    /** For a reader that pins nothing: it runs again if compaction replaces an object under it. */
    public static <T> T of(ObjectStore store, Function<ArchiveView, T> reading) {
        return FreshView.retrying(() -> reading.apply(new Archive(store).view()));
    }

    /** For a reader of only {@code names}, each {@code DB} or {@code DB.COLLECTION}. No names means everything. */
    public static ClusterAt at(Archive archive, List<String> names, ClusterTime time) {
        return ClusterAt.of(archive.view().about(names), time);
    }

    public static ClusterTime newest(Archive archive, List<String> names) {
        return newest(archive.view().about(names));
    }

    /** Refuses a store that offers no time. */
    public static ClusterTime newest(ArchiveView view) {
        List<Span> spans = view.window().spans();
        if (spans.isEmpty() && !view.withdrawn().isEmpty()) {
            throw new Refused(
                    Refused.Kind.TIME,
                    "every stored time is withdrawn ("
                            + view.withdrawn().getLast().reason() + "); see 'cutline list'");
        }
        if (spans.isEmpty() && !view.restorable().isEmpty()) {
            throw new Refused(
                    Refused.Kind.TIME,
                    "only the store's kept backups can be read; name one, or its time, from 'cutline list'");
        }
        if (spans.isEmpty()) {
            throw new Refused(Refused.Kind.TIME, "the store holds no finished backup; run 'cutline backup'");
        }
        return spans.getLast().to();
    }

    /** How far every group's log has come, whether or not that time is withdrawn. */
    public static ClusterTime newestLogged(ArchiveView view) {
        return newest(view.ignoringWithdrawals());
    }

    /** What the store takes the live cluster to hold, erased documents included. It is for comparing, never for showing. */
    public static Optional<ClusterAt> lastLogged(Archive archive) {
        ArchiveView view = archive.view().ignoringWithdrawals();
        return view.window().spans().reversed().stream()
                .findFirst()
                .map(span -> ClusterAt.of(view, span.to()).withErased());
    }

    /** For work whose time was checked at its start. Refusing it now could leave a cluster half restored. */
    public static ArchiveView underWay(Archive archive) {
        return underWay(archive.viewOnDemand());
    }

    /** The same from the view that {@code checked} was read through, which saves two listings for each group. */
    public static ArchiveView underWay(ClusterAt checked) {
        return underWay(Objects.requireNonNull(checked.source()));
    }

    private static ArchiveView underWay(ArchiveView view) {
        return view.ignoringWithdrawals().amidPartialRestores();
    }

    /** Only for {@link ClusterAt#readAhead}, before a restore's own summary is known. It has the leading group and {@code shard}. */
    public static ClusterAt ahead(Archive archive, ClusterTime time, String shard, RunReader reader) {
        ArchiveView view = archive.viewOnDemand();
        List<Group> needed = view.ledger().groups().stream()
                .filter(group -> group.leads() || group.shard().equals(shard))
                .sorted(Comparator.comparing(group -> !group.leads()))
                .toList();
        return at(view, time, new CatalogSummary(time, needed, List.of(), List.of(), List.of()), reader);
    }

    /** {@code summary} spares it the catalogs. */
    public static ClusterAt at(ArchiveView view, ClusterTime time, @Nullable CatalogSummary summary, RunReader reader) {
        return summary == null ? ClusterAt.of(view, time, reader) : ClusterAt.of(view, summary, reader);
    }
}
