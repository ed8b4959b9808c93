package cutline.restore.route;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.fold.CatalogEntry;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.State;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.TtlRules.Rule;
import cutline.restore.ttl.TtlChanges;
import cutline.restore.ttl.TtlChanges.Change;
import cutline.restore.ttl.TtlPauses;
import cutline.restore.ttl.TtlPauses.Pause;
import cutline.restore.ttl.TtlPauses.Until;
import cutline.restore.ttl.TtlResumption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The last step of a restore's switch: it decides when each restored collection's documents may expire again. Under the
 * write block the server expires nothing, so the times are set at once. Otherwise, or if that takes an index build, they
 * are saved as a pause, which {@link TtlResumption} ends after the outcome is recorded, or when the operator asks.
 */
public final class TtlSettlement {
    private final RestoreContext job;
    private final TtlPauses pauses;
    private final TtlChanges changes;
    private final Supplier<List<Pause>> pausedThen;

    TtlSettlement(RestoreContext job) {
        this.job = job;
        this.pauses = new TtlPauses(job.context().control());
        this.changes = new TtlChanges(job.hosts(), job.hosts().fence());
        this.pausedThen =
                Suppliers.memoize(() -> pauses.at(job.request(), job.source().store()));
    }

    /** Reads what {@link #settle} needs of the store. */
    void prepare() {
        List<Pause> _ = pausedThen.get();
    }

    /** {@code live} has the restored collections under their final names. */
    void settle(Map<Name, UUID> live) {
        State state = State.rows(job.context().control()).value(Rows.ONLY).orElseThrow();
        // After every restorable time that precedes this restore. At those, the same UUIDs had their earlier expiry.
        ClusterTime since = Objects.requireNonNull(state.frozen()).at();
        boolean keepPaused = job.request().keepTtlPaused();

        ListMultimap<UUID, Pause> atTheTime = Multimaps.index(pausedThen.get(), Pause::collection);
        List<Change> setNow = new ArrayList<>();
        List<Change> holdNow = new ArrayList<>();
        List<Pause> begun = new ArrayList<>();
        Set<UUID> restored = new HashSet<>();
        for (Planned collection : job.desired().collections()) {
            UUID uuid = live.get(collection.name());
            if (uuid == null) {
                continue;
            }
            restored.add(uuid);
            Map<Until, List<Rule>> paused = new HashMap<>();
            // What was paused at the time restored is paused again, and not lost.
            for (Pause pause : atTheTime.get(collection.source().uuid())) {
                paused.computeIfAbsent(
                                keepPaused || pause.until() != Until.SUCCESS ? Until.ASKED : Until.SUCCESS,
                                _ -> new ArrayList<>())
                        .addAll(pause.rules().stream()
                                .filter(rule -> isHeldIn(collection.source(), rule))
                                .toList());
            }
            List<Rule> own = TtlRules.rulesOf(collection.source());
            if (keepPaused) {
                // Its TTL indexes came through staging, and stay plain.
                holdNow.add(change(
                        collection,
                        uuid,
                        own.stream().filter(rule -> rule.index() == null).toList()));
            }
            Map<Boolean, List<Rule>> waits = own.stream()
                    .collect(Collectors.partitioningBy(
                            rule -> keepPaused || !job.request().scope().whole() || rule.spec() != null));
            paused.computeIfAbsent(keepPaused ? Until.ASKED : Until.SUCCESS, _ -> new ArrayList<>())
                    .addAll(0, waits.getOrDefault(true, List.of()));
            setNow.add(change(collection, uuid, waits.getOrDefault(false, List.of())));
            paused.forEach((until, rules) ->
                    begun.add(new Pause(uuid, rules, collection.name(), job.operation(), since, until)));
        }
        begun.stream().filter(pause -> !pause.rules().isEmpty()).forEach(pauses::begin);
        changes.holdRules(holdNow);
        changes.set(setNow);
        endEarlierPauses(restored, since);
    }

    /** After {@link #settle}. */
    List<String> remarks() {
        Set<UUID> paused = pauses.running().stream()
                .map(Row::value)
                .filter(pause -> job.operation().equals(pause.operation()) && pause.waitsForOperator())
                .map(Pause::collection)
                .collect(Collectors.toSet());
        long expiring = job.desired().collections().stream()
                .filter(collection -> !TtlRules.rulesOf(collection.source()).isEmpty())
                .count();
        List<String> remarks = new ArrayList<>();
        if (!paused.isEmpty()) {
            remarks.add("TTL expiry is paused on " + Units.count(paused.size(), "collection")
                    + " until you run 'cutline resume-ttl'.");
        }
        if (expiring > 0 && !job.request().keepTtlPaused()) {
            remarks.add("TTL expiry has resumed on " + Units.count(expiring, "collection")
                    + ": documents that are past their time go within a minute.");
        }
        return remarks;
    }

    /** A collection that was rewound in place has the same UUID as before, and this restore now speaks for it. */
    private void endEarlierPauses(Set<UUID> restored, ClusterTime since) {
        List<Row<Pause>> earlier = pauses.running().stream()
                .filter(row -> restored.contains(row.value().collection()))
                .filter(row -> !job.operation().equals(row.value().operation()))
                .toList();
        if (!earlier.isEmpty()) {
            job.hosts().fence().check(); // So none of them is a later restore's.
            earlier.forEach(row -> pauses.end(row, since));
        }
    }

    private Change change(Planned collection, UUID uuid, List<Rule> rules) {
        return new Change(collection.name(), uuid, rules, job.operation());
    }

    /** False if a client had set another time by then, or had dropped the index. */
    private static boolean isHeldIn(CollectionAt collection, Rule rule) {
        if (rule.index() == null) {
            return TtlRules.seconds(collection.options()) == null;
        }
        return collection.indexesAnywhere().stream()
                .filter(spec -> Objects.equals(CatalogEntry.indexName(spec), rule.index()))
                .findAny()
                .map(spec -> TtlRules.isHeld(TtlRules.seconds(spec)))
                .orElse(rule.spec() != null);
    }
}
