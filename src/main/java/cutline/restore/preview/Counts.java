package cutline.restore.preview;

import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.run.Cursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts documents for a plan that a person will read. The store's indexes, which are enough to choose a route, cannot
 * tell one small collection's documents from its neighbours'.
 */
public final class Counts {
    /** A collection is read up to here. The rest of it is taken to have documents of the same size. */
    private static final long SAMPLE_BYTES = 8 << 20;

    private static final int MOST_COLLECTIONS = 500;
    private static final int AT_ONCE = 8;

    private Counts() {}

    /** Adds what each load brings and what each load or drop discards. {@code newest} is the target, if it has a store. */
    public static Forecast addTo(Forecast forecast, DesiredState desired, Optional<ClusterAt> newest) {
        Map<Name, CollectionAt> wanted = new HashMap<>();
        desired.collections().forEach(each -> wanted.put(each.name().visible(), each.source()));
        Set<Line> counted = forecast.lines().stream()
                .filter(line -> line.action().fills() || line.action() == Action.DROP)
                .limit(MOST_COLLECTIONS)
                .collect(Collectors.toSet());
        return forecast.with(Parallel.map(AT_ONCE, forecast.lines(), line -> {
            if (!counted.contains(line)) {
                return line;
            }
            CollectionAt source = line.action().fills() ? wanted.get(line.name()) : null;
            Amount loaded = source == null ? Amount.NONE : count(desired.past(), source);
            List<String> details = Stream.concat(
                            Stream.of(line.detail()).filter(detail -> !detail.isEmpty()),
                            newest.flatMap(live -> discarded(live, line.name())).stream())
                    .toList();
            return new Line(line.name(), line.action(), loaded.documents(), loaded.bytes(), String.join(", ", details));
        }));
    }

    /** Damage that came after the time restored must not stop the plan. */
    private static Optional<String> discarded(ClusterAt live, Name name) {
        try {
            return live.collection(name.db(), name.collection())
                    .map(collection -> "discards "
                            + Units.count(
                                    count(live, collection).documents(),
                                    collection.isTimeSeries() ? "live bucket" : "live document"));
        } catch (Failure unreadable) {
            return Optional.empty();
        }
    }

    private static Amount count(ClusterAt cluster, CollectionAt collection) {
        long documents = 0;
        long bytes = 0;
        for (Part part : collection.parts()) {
            try (Cursor<Folded> stored = cluster.documents(collection, part)) {
                for (; stored.hasNext(); documents++) {
                    if (bytes > SAMPLE_BYTES) {
                        long all = Math.max(
                                bytes,
                                collection.parts().stream()
                                        .mapToLong(cluster::estimateBytes)
                                        .sum());
                        return new Amount(Math.round((double) all * documents / bytes), all);
                    }
                    bytes += stored.next().bytes().length;
                }
            }
        }
        return new Amount(documents, bytes);
    }
}
