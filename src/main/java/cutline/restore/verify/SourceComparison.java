package cutline.restore.verify;

import com.google.common.collect.Sets;
import cutline.base.InFlight;
import cutline.base.Units;
import cutline.bson.Fingerprint;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.inspect.DocumentSums;
import cutline.inspect.LiveComparison;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.schema.LiveCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Compares a cluster, as it is now, with what a restore would leave. It changes
 * nothing, and quotes no document.
 */
public record SourceComparison(Hosts hosts, DesiredState desired) {
    private static final int SMALL_AT_ONCE = 8;
    private static final long SMALL_BYTES = 4 << 20;

    /**
     * @param stored the backup's documents; null if they were not compared
     * @param differences each is a clause
     */
    public record Compared(Name name, @Nullable Fingerprint stored, List<String> differences) {}

    /** Every collection and view of either side, in order of name. */
    public List<Compared> run(Consumer<Name> onCollection) {
        LiveCatalog live = LiveCatalog.read(hosts, desired.scope()::touches);
        DefinitionComparison definitions = new DefinitionComparison(hosts);
        Map<Name, CollectionAt> stored = new TreeMap<>(desired.scripts());
        desired.collections().forEach(collection -> stored.put(collection.name(), collection.source()));
        List<Compared> all = Collections.synchronizedList(new ArrayList<>(views(live)));
        try (InFlight<Name> comparing = new InFlight<>(SMALL_AT_ONCE, onCollection)) {
            stored.forEach((name, collection) -> {
                comparing.add(
                        () -> all.add(
                                live.collections().containsKey(name)
                                        ? compare(name, collection.named(name.collection()), definitions)
                                        : lacking(name)),
                        name.visible());
                // A large one is read in several ranges at once.
                if (collection.parts().stream()
                                .mapToLong(desired.past()::estimateBytes)
                                .sum()
                        > SMALL_BYTES) {
                    comparing.drain();
                }
            });
            comparing.drain();
        }
        live.collections().keySet().stream()
                .filter(name -> name.ordinary() || name.collection().equals(DesiredState.SCRIPTS))
                .filter(name -> desired.scope().covers(name) && !stored.containsKey(name))
                .forEach(name -> all.add(surplus(name)));
        // A time series that only one side has is found under both of its names.
        return all.stream()
                .distinct()
                .sorted(Comparator.comparing(Compared::name))
                .toList();
    }

    private Compared compare(Name name, CollectionAt collection, DefinitionComparison definitions) {
        List<CatalogEntry> copies = definitions.copiesOf(name);
        List<String> differences = new ArrayList<>(definitions.differences(collection, copies));
        if (copies.stream()
                .anyMatch(copy -> !Definitions.sameValue(
                        Definitions.collation(copy.options()), Definitions.collation(collection.options())))) {
            return new Compared(name.visible(), null, differences);
        }
        DocumentSums sums = DocumentSums.of(desired.past(), collection, hosts.router(), LiveComparison.PIECE_BYTES);
        if (sums.live().documents() != sums.stored().documents()) {
            differences.add(
                    "it has " + Units.count(sums.live().documents(), collection.isTimeSeries() ? "bucket" : "document")
                            + ", and the backup " + sums.stored().documents());
        } else if (!sums.live().equals(sums.stored())) {
            differences.add("its documents differ in content" + (collection.keepsInsertionOrder() ? " or order" : ""));
        }
        return new Compared(name.visible(), sums.stored(), differences);
    }

    private List<Compared> views(LiveCatalog live) {
        Set<Name> wanted =
                Sets.union(desired.views().keySet(), desired.timeSeriesViews().keySet());
        List<Compared> compared = new ArrayList<>();
        for (Name name : wanted) {
            BsonDocument present = live.views().get(name);
            ViewAt view = desired.views().get(name);
            if (present == null) {
                compared.add(lacking(name));
            } else if (view != null) {
                compared.add(new Compared(
                        name,
                        null,
                        Definitions.sameView(view.definition(), present)
                                ? List.of()
                                : List.of("the view is defined otherwise")));
            }
        }
        live.views().keySet().stream()
                .filter(name -> desired.scope().covers(name) && !wanted.contains(name))
                .forEach(name -> compared.add(surplus(name)));
        return compared;
    }

    private static Compared lacking(Name name) {
        return new Compared(name.visible(), null, List.of("the cluster lacks it"));
    }

    private static Compared surplus(Name name) {
        return new Compared(name.visible(), null, List.of("the backup lacks it"));
    }
}
