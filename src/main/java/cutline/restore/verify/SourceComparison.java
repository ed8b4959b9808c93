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
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.TtlPauses;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Compares a cluster, as it is now, with what a restore would leave. It changes
 * nothing, and quotes no document.
 */
public record SourceComparison(Hosts hosts, Request request, DesiredState desired, ObjectStore source) {
    private static final int SMALL_AT_ONCE = 8;
    private static final long SMALL_BYTES = 4 << 20;

    /**
     * @param stored the backup's documents; null if they were not compared
     * @param differences each is a clause
     */
    public record Compared(Name name, @Nullable Fingerprint stored, List<String> differences) {}

    /**
     * @param compared every collection and view of either side, in order of name
     * @param byAgents how many shares the agents read
     */
    public record Findings(List<Compared> compared, int byAgents) {}

    public SharedSums sums() {
        Map<Name, CollectionAt> stored = new TreeMap<>(desired.scripts());
        desired.collections().forEach(collection -> stored.put(collection.name(), collection.source()));
        return new SharedSums(hosts, desired.past(), stored);
    }

    /** @param progress is given the bytes done of the large collections, and their total */
    public Findings run(Consumer<Name> onCollection, BiConsumer<Long, Long> progress) {
        LiveCatalog live = LiveCatalog.read(hosts, desired.scope()::touches);
        DefinitionComparison definitions = new DefinitionComparison(
                hosts,
                desired,
                LackingIndexes.at(desired.past(), source),
                new TtlPauses(hosts.control()).at(request, source));
        SharedSums sums = sums();
        List<Compared> all = Collections.synchronizedList(new ArrayList<>(views(live)));
        Map<Name, Set<String>> large = new ConcurrentSkipListMap<>();
        try (InFlight<Name> comparing = new InFlight<>(SMALL_AT_ONCE, onCollection)) {
            for (Name name : sums.stored().keySet()) {
                if (live.collections().containsKey(name)) {
                    comparing.add(() -> compare(name, sums, definitions, large).ifPresent(all::add), name.visible());
                } else {
                    all.add(lacking(name));
                }
            }
            comparing.drain();
        }
        SharedSums.Sums ofLarge = sums.of(List.copyOf(large.keySet()), request, progress);
        large.forEach((name, differences) -> all.add(compared(
                name,
                sums.collection(name),
                differences,
                Objects.requireNonNull(ofLarge.byName().get(name)))));
        live.collections().keySet().stream()
                .filter(name -> name.ordinary() || name.collection().equals(DesiredState.SCRIPTS))
                .filter(name -> desired.scope().covers(name) && !sums.stored().containsKey(name))
                .forEach(name -> all.add(surplus(name)));
        // A time series that only one side has is found under both of its names.
        return new Findings(
                all.stream()
                        .distinct()
                        .sorted(Comparator.comparing(Compared::name))
                        .toList(),
                ofLarge.byAgents());
    }

    /** Empty for a large one, which is added to {@code large} with what differs in its definition. */
    private Optional<Compared> compare(
            Name name, SharedSums sums, DefinitionComparison definitions, Map<Name, Set<String>> large) {
        CollectionAt collection = sums.collection(name);
        List<CatalogEntry> copies = definitions.copiesOf(name);
        Set<String> differences = definitions.differences(collection.named(name.collection()), copies);
        if (copies.stream()
                .anyMatch(copy -> !Definitions.sameValue(
                        Definitions.collation(copy.options()), Definitions.collation(collection.options())))) {
            return Optional.of(new Compared(name.visible(), null, List.copyOf(differences)));
        }
        if (sums.bytes(name) > SMALL_BYTES) {
            large.put(name, differences);
            return Optional.empty();
        }
        return Optional.of(compared(
                name,
                collection,
                differences,
                DocumentSums.of(desired.past(), collection, hosts.router(), LiveComparison.PIECE_BYTES)));
    }

    private static Compared compared(Name name, CollectionAt collection, Set<String> ofDefinition, DocumentSums sums) {
        List<String> differences = new ArrayList<>(ofDefinition);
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
