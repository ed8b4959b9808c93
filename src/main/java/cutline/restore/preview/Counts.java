package cutline.restore.preview;

import com.google.common.collect.Maps;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.preview.DocumentCounts.Count;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.restore.schema.LiveCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds counts of documents to a plan that a person will read. The store's indexes are enough to choose a route. */
final class Counts {
    private static final int MOST_COLLECTIONS = 500;

    private Counts() {}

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
        Map<Name, Count> coming = DocumentCounts.of(desired.past(), sizes, Maps.filterKeys(wanted, names::contains));
        Map<Name, String> going = new HashMap<>();
        live.collections().keySet().stream()
                .filter(Name::ordinary)
                .forEach(name -> going.put(name.visible(), "discards every live document"));
        newest.ifPresent(target -> going.putAll(discarded(target, names)));
        return forecast.with(forecast.lines().stream()
                .map(line -> counted.contains(line) ? addTo(line, coming, going.getOrDefault(line.name(), "")) : line)
                .toList());
    }

    private static Line addTo(Line line, Map<Name, Count> counts, String discarded) {
        Count none = new Count(0, 0, false, Map.of());
        Count loaded = line.action().fills() ? counts.getOrDefault(line.name(), none) : none;
        String detail = Stream.of(loaded.estimated() ? "the count is an estimate" : "", line.detail(), discarded)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
        return new Line(line.name(), line.action(), loaded.documents(), loaded.bytes(), detail);
    }

    /** Damage that came after the time restored must not stop the plan. */
    private static Map<Name, String> discarded(StoredTarget target, Set<Name> names) {
        try {
            ClusterAt live = target.cluster();
            Map<Name, CollectionAt> going = new HashMap<>();
            live.soundCollections().forEach(each -> going.put(new Name(each.db(), each.visibleName()), each));
            going.keySet().retainAll(names);
            return Maps.transformEntries(
                    DocumentCounts.of(live, going),
                    (name, count) -> "discards " + (count.estimated() ? "about " : "")
                            + Units.count(
                                    count.documents(),
                                    Objects.requireNonNull(going.get(name)).isTimeSeries()
                                            ? "live bucket"
                                            : "live document"));
        } catch (Failure unreadable) {
            return Map.of();
        }
    }
}
