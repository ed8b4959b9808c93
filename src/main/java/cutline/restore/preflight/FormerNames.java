package cutline.restore.preflight;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.control.Origin;
import cutline.control.PastRenames.Rename;
import cutline.diff.GroupLog;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.Descent;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.restore.plan.NamePatterns;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which collections were excluded at the restored time, which have had a name that {@code --except} chooses at or after it,
 * and which continue them.
 */
final class FormerNames {
    /** A load is followed by its {@link Origin}, which tells a copy under a new name from the collection itself. */
    private static final Set<Descent.Kind> FOLLOWED =
            EnumSet.of(Descent.Kind.RESHARD, Descent.Kind.MOVE_PRIMARY, Descent.Kind.CONVERT_TO_CAPPED);

    private final NamePatterns leftOut;
    private final ClusterTime restoredTime;
    private final SetMultimap<UUID, Name> seen = HashMultimap.create();
    private final Map<UUID, Name> exceptions = new HashMap<>();
    private final Map<UUID, Name> excluded = new HashMap<>();
    private final SetMultimap<UUID, Origin> loadedFrom = HashMultimap.create();
    private final Set<UUID> loaded = new HashSet<>();
    private final Set<Sighting> sightings = new LinkedHashSet<>();

    FormerNames(NamePatterns leftOut, ClusterTime restoredTime) {
        this.leftOut = leftOut;
        this.restoredTime = restoredTime;
    }

    /** From a whole catalog, in which no exception had lost its name. */
    void see(UUID collection, Name name) {
        seen.put(collection, name);
        noteIfLeftOut(collection, name);
    }

    void seeExcluded(UUID collection, Name name) {
        seen.put(collection, name);
        excluded.put(collection, name);
    }

    boolean hasSeen(UUID collection, Name name) {
        return seen.containsEntry(collection, name);
    }

    void add(Sighting sighting) {
        sightings.add(sighting);
        noteIfLeftOut(sighting.collection(), sighting.name());
    }

    void add(GroupLog.CatalogChange change) {
        add(new Rename(
                change.sides().findFirst().orElseThrow().uuid(),
                nameOf(change.before()),
                nameOf(change.after()),
                change.time()));
    }

    /** A collection that was there at the restored time was loaded before it, which is of no account. */
    void addLoads(List<Origin> loads) {
        for (Origin load : loads) {
            loaded.add(load.collection());
            if (!seen.containsKey(load.collection())) {
                noteIfLeftOut(load.collection(), Name.parse(load.name()));
                if (!load.isCopy()) {
                    loadedFrom.put(load.collection(), load);
                }
            }
        }
    }

    /** These reach back to a kept backup, whose log has expired. A drop among them has the name that was given last. */
    void addRecorded(List<Rename> recorded) {
        Map<UUID, String> latest = new HashMap<>();
        seen.forEach((collection, name) -> latest.put(collection, name.toString()));
        recorded.stream()
                .filter(each -> each.time().isAfter(restoredTime))
                .sorted(Comparator.comparing(Rename::time))
                .forEach(each -> {
                    if (each.to() == null) {
                        add(new Rename(each.collection(), latest.get(each.collection()), null, each.time()));
                    } else {
                        latest.put(each.collection(), each.to());
                        add(each);
                    }
                });
    }

    void requireNoneLeftOut(Map<Name, UUID> replaced) {
        continuing(exceptions, replaced, _ -> true).forEach((name, former) -> {
            throw new Refused(former.visible() + ", which --except names, has been renamed to " + name.visible()
                    + " and would be lost; add --except " + name.visible() + ", or drop it first");
        });
    }

    /** For a backup of another cluster: the target has had only what it has loaded. */
    void forgetThoseNeverLoaded() {
        exceptions.keySet().retainAll(loaded);
        excluded.clear();
    }

    /**
     * Those of {@code dropped} that may be an exception, or an excluded collection, which went to another database without a
     * trace: nothing shows where they came from, nor what became of that. Each has the name that it may have had.
     *
     * @param live all that the target has
     */
    Map<Name, Name> untraced(Map<Name, UUID> dropped, Collection<UUID> live) {
        Descent descent = Descent.after(restoredTime, sightings);
        Set<UUID> continued = Set.copyOf(
                Streams.stream(ancestors(descent, _ -> true).breadthFirst(live)).toList());
        // A load leaves no record of the drop of what it replaced.
        Set<Name> reloaded =
                Set.copyOf(Maps.filterKeys(exceptions, each -> loaded.contains(each) && continued.contains(each))
                        .values());
        List<Name> vanished = Stream.concat(exceptions.entrySet().stream(), excluded.entrySet().stream())
                .filter(each -> !continued.contains(each.getKey())
                        && descent.endOf(each.getKey()).isEmpty())
                .map(Map.Entry::getValue)
                .filter(name -> !reloaded.contains(name))
                .sorted()
                .toList();
        Map<Name, Name> found = new TreeMap<>();
        dropped.forEach((name, collection) -> vanished.stream()
                .filter(former -> !former.db().equals(name.db()))
                .findFirst()
                .filter(_ -> !hasKnownOrigin(collection, descent))
                .ifPresent(former -> found.put(name, former)));
        return found;
    }

    /** Refuses for the first that {@link #untraced} gives. */
    void requireNoneUntraced(Map<Name, UUID> dropped, Collection<UUID> live) {
        untraced(dropped, live).forEach((name, former) -> {
            throw new Refused(former.visible()
                    + (exceptions.containsValue(former)
                            ? ", which --except names,"
                            : ", which was excluded from the backups,")
                    + " is gone, and nothing shows any more whether it was renamed to " + name.visible()
                    + ", which would be lost; add --except " + name.visible() + ", or drop it first");
        });
    }

    private boolean hasKnownOrigin(UUID collection, Descent descent) {
        return seen.containsKey(collection)
                || loaded.contains(collection)
                || (descent.firstOf(collection)
                                .filter(first -> first.event() == Event.CREATED)
                                .isPresent()
                        && descent.originsOf(collection, FOLLOWED)
                                .allMatch(copy -> hasKnownOrigin(copy.original(), descent)));
    }

    /** Those of {@code live} that continue an excluded collection, each with the name that this had at the restored time. */
    Map<Name, Name> continuingExcluded(Map<Name, UUID> live) {
        return continuing(excluded, live, load -> !excluded.containsKey(load.source()) || hasHadItsName(load));
    }

    /** If not, the load brought back what the collection was before its exclusion, and left the excluded one alone. */
    private boolean hasHadItsName(Origin load) {
        return Stream.concat(
                        seen.get(load.source()).stream(),
                        sightings.stream()
                                .filter(each -> each.collection().equals(load.source()))
                                .map(Sighting::name))
                .anyMatch(name -> name.visible().equals(Name.parse(load.name()).visible()));
    }

    private Map<Name, Name> continuing(Map<UUID, Name> originals, Map<Name, UUID> live, Predicate<Origin> counts) {
        Traverser<UUID> ancestors = ancestors(Descent.after(restoredTime, sightings), counts);
        Map<Name, Name> found = new TreeMap<>();
        live.forEach((name, collection) -> Streams.stream(ancestors.breadthFirst(collection))
                .flatMap(ancestor -> Stream.ofNullable(originals.get(ancestor)))
                .findFirst()
                .ifPresent(former -> found.put(name, former)));
        return found;
    }

    private Traverser<UUID> ancestors(Descent descent, Predicate<Origin> counts) {
        return Traverser.forGraph(collection -> Streams.concat(
                        loadedFrom.get(collection).stream().filter(counts).map(Origin::source),
                        descent.originsOf(collection, FOLLOWED).map(Descent.Copy::original),
                        descent.possibleSourcesOf(collection))
                .toList());
    }

    private void add(Rename change) {
        UUID collection = change.collection();
        ClusterTime time = change.time();
        if (change.from() != null) {
            Name from = Name.parse(change.from());
            add(
                    change.to() == null
                            ? Sighting.of(time, collection, from, Event.DROPPED)
                            : Sighting.of(time.previous(), collection, from, Event.SEEN));
        }
        if (change.to() != null) {
            add(Sighting.of(
                    time, collection, Name.parse(change.to()), change.from() == null ? Event.CREATED : Event.SEEN));
        }
    }

    private void noteIfLeftOut(UUID collection, Name name) {
        if (Namespaces.isUserCollection(name.db(), name.collection())
                && leftOut.choose(name.visible().toString())) {
            exceptions.putIfAbsent(collection, name);
        }
    }

    private static @Nullable String nameOf(@Nullable CatalogEntry entry) {
        return entry == null ? null : entry.namespace();
    }
}
