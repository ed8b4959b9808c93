package cutline.restore.preview;

import com.google.common.collect.Maps;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.preview.DocumentSamples.Read;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.restore.schema.LiveCatalog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts documents for a plan that a person will read. The store's indexes, which are enough to choose a route, cannot
 * tell one small collection's documents from its neighbours'.
 */
final class Counts {
    private static final int MOST_COLLECTIONS = 500;
    private static final int AT_ONCE = 8;

    private final Map<Name, Count> counts = new ConcurrentHashMap<>();

    private record Count(Amount amount, boolean estimated) {}

    /** The smallest come first, as the indexes say least about those. */
    private Counts(ClusterAt cluster, Sizes sizes, Map<Name, CollectionAt> collections) {
        DocumentSamples samples = new DocumentSamples(cluster, sizes);
        List<Map.Entry<Name, CollectionAt>> bySize = collections.entrySet().stream()
                .sorted(Comparator.comparingLong(
                        named -> sizes.of(named.getValue()).bytes()))
                .toList();
        Parallel.forEach(AT_ONCE, bySize, named -> {
            DoubleAdder documents = new DoubleAdder();
            DoubleAdder bytes = new DoubleAdder();
            Read read = samples.visit(named.getValue(), (batch, weight) -> {
                documents.add(weight * batch.size());
                batch.forEach(document -> bytes.add(weight * document.length));
            });
            Amount amount = read == Read.NOTHING
                    ? sizes.of(named.getValue())
                    : new Amount(Math.round(documents.sum()), Math.round(bytes.sum()));
            counts.put(named.getKey(), new Count(amount, read != Read.ALL));
        });
    }

    /** Adds what each load brings and what each load or drop discards. {@code newest} is the target, if it has a store. */
    static Forecast addTo(
            Forecast forecast, DesiredState desired, Sizes sizes, LiveCatalog live, Optional<StoredTarget> newest) {
        Set<Line> counted = forecast.lines().stream()
                .filter(line -> line.action().fills() || line.action() == Action.DROP)
                .limit(MOST_COLLECTIONS)
                .collect(Collectors.toSet());
        Set<Name> names = counted.stream().map(Line::name).collect(Collectors.toSet());
        Map<Name, CollectionAt> wanted = new HashMap<>();
        desired.collections().forEach(each -> wanted.put(each.name().visible(), each.source()));
        Counts coming = new Counts(desired.past(), sizes, Maps.filterKeys(wanted, names::contains));
        Map<Name, String> going = new HashMap<>();
        live.collections().keySet().stream()
                .filter(Name::ordinary)
                .forEach(name -> going.put(name.visible(), "discards every live document"));
        newest.ifPresent(target -> going.putAll(discarded(target, names)));
        return forecast.with(forecast.lines().stream()
                .map(line -> counted.contains(line) ? coming.addTo(line, going.getOrDefault(line.name(), "")) : line)
                .toList());
    }

    private Line addTo(Line line, String discarded) {
        Count none = new Count(Amount.NONE, false);
        Count loaded = line.action().fills() ? counts.getOrDefault(line.name(), none) : none;
        String detail = Stream.of(loaded.estimated() ? "the count is an estimate" : "", line.detail(), discarded)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
        return new Line(
                line.name(),
                line.action(),
                loaded.amount().documents(),
                loaded.amount().bytes(),
                detail);
    }

    /** Damage that came after the time restored must not stop the plan. */
    private static Map<Name, String> discarded(StoredTarget target, Set<Name> names) {
        try {
            ClusterAt live = target.cluster();
            Map<Name, CollectionAt> going = new HashMap<>();
            live.soundCollections().forEach(each -> going.put(new Name(each.db(), each.visibleName()), each));
            going.keySet().retainAll(names);
            Sizes sizes = new Sizes(target.view(), live, List.copyOf(going.values()));
            return Maps.transformEntries(
                    new Counts(live, sizes, going).counts,
                    (name, count) -> "discards " + (count.estimated() ? "about " : "")
                            + Units.count(
                                    count.amount().documents(),
                                    Objects.requireNonNull(going.get(name)).isTimeSeries()
                                            ? "live bucket"
                                            : "live document"));
        } catch (Failure unreadable) {
            return Map.of();
        }
    }
}
