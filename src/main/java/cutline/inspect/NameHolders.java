package cutline.inspect;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import cutline.archive.ArchiveView;
import cutline.archive.Membership;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.control.Origin;
import cutline.control.PastRenames.Rename;
import cutline.diff.ClusterLog;
import cutline.diff.GroupLog;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Which collections have had which names, as far as a store and the cluster's {@link Origin}s show, and which of them are one collection to their users.
 *
 * <p>A load, a reshard, {@code movePrimary} and {@code convertToCapped} copy a collection to a new UUID. Two are <i>the same</i> if
 * such copies connect them and they have had a name in common. Neither is enough alone: a scratch name serves unrelated
 * collections in turn, and a copy under another name has a life of its own.
 */
final class NameHolders {
    private static final int GROUPS_AT_ONCE = 16;
    private static final int SECONDS_TO_DROP_A_SOURCE = 2;

    private final List<Sighting> drops = new ArrayList<>();
    private final Map<UUID, ClusterTime> recordedDrops = new HashMap<>();
    private final Map<UUID, List<Sighting>> byCollection = new HashMap<>();
    private final Map<String, List<Sighting>> byName = new HashMap<>();
    private final SetMultimap<UUID, UUID> loadedFrom = LinkedHashMultimap.create();
    private final SetMultimap<UUID, String> userNames = LinkedHashMultimap.create();
    private final SetMultimap<String, UUID> holders = LinkedHashMultimap.create();
    private final SetMultimap<String, UUID> keptHolders = LinkedHashMultimap.create();

    /** On one group. */
    private enum Event {
        CREATED,
        SEEN,
        /** Seen before any time that is kept. */
        OUTLIVED,
        DROPPED
    }

    private record Sighting(ClusterTime time, CatalogEntry entry, Event event) {
        static final Comparator<Sighting> BY_TIME = Comparator.comparing(Sighting::time);

        UUID collection() {
            return entry.uuid();
        }

        boolean isOfUser() {
            return Namespaces.isUserCollection(entry.db(), entry.name());
        }
    }

    /** Reads every catalog change that {@code view} has. */
    static NameHolders in(ArchiveView view, RunReader reader) {
        NameHolders holders = new NameHolders();
        keptBackups(view, reader).forEach(holders::add);
        for (Span span : view.asLogged().window().spans()) {
            ClusterLog log = ClusterLog.of(view, reader, span);
            Parallel.map(GROUPS_AT_ONCE, log.groups(), GroupLog::catalogChanges).stream()
                    .flatMap(List::stream)
                    .forEach(holders::add);
            holders.add(log.at(span.from()).withCatalogsRead());
            for (Membership joined : view.asLogged().window().shardsIn(span)) {
                if (joined.since().isAfter(span.from())) {
                    // What a shard brings with it is created in no log.
                    log.at(joined.since())
                            .group(joined.shard())
                            .catalog()
                            .forEach(entry -> holders.add(joined.since(), entry));
                }
            }
        }
        return holders;
    }

    static Stream<ClusterAt> keptBackups(ArchiveView view, RunReader reader) {
        return view.restorable().stream()
                .map(Span::from)
                .filter(time -> time.isBefore(view.ledger().floor()))
                .map(time -> ClusterAt.of(view, time, reader));
    }

    void add(ClusterAt cluster) {
        cluster.groups().stream()
                .flatMap(group -> cluster.group(group.shard()).catalog().stream())
                .forEach(entry -> add(cluster.time(), entry));
    }

    void add(ClusterTime time, CatalogEntry seen) {
        add(new Sighting(time, seen, Event.SEEN));
    }

    void add(GroupLog.CatalogChange change) {
        if (change.after() != null) {
            add(new Sighting(change.time(), change.after(), change.before() == null ? Event.CREATED : Event.SEEN));
        } else if (change.before() != null) {
            add(new Sighting(change.time(), change.before(), Event.DROPPED));
        }
    }

    /** For a load that the store may not show. */
    void add(Origin origin) {
        loadedFrom.put(origin.collection(), origin.source());
        addUserName(origin.collection(), origin.name());
        if (!origin.isCopy()) {
            addUserName(origin.source(), origin.name());
        }
    }

    /** For a rename, creation or drop whose log may have expired. */
    void add(Rename rename) {
        add(rename, false);
    }

    void add(Rename rename, boolean isOutlived) {
        Event event = isOutlived ? Event.OUTLIVED : Event.SEEN;
        if (rename.from() != null) {
            add(new Sighting(rename.time().previous(), entryOf(rename.collection(), Name.parse(rename.from())), event));
        }
        if (rename.to() != null) {
            add(new Sighting(rename.time(), entryOf(rename.collection(), Name.parse(rename.to())), event));
        } else {
            recordedDrops.merge(rename.collection(), rename.time(), ClusterTime::max);
        }
    }

    private static CatalogEntry entryOf(UUID collection, Name name) {
        return new CatalogEntry(name.db(), name.collection(), collection, new BsonDocument(), List.of());
    }

    List<CatalogEntry> named(Set<String> namespaces) {
        return namespaces.stream().flatMap(this::keptUnder).map(Sighting::entry).toList();
    }

    /**
     * Those that have had the name, and those that are the same as one of them. If its last holder is a copy that has outlived its
     * original, the original counts too.
     *
     * @param alive those that still exist
     */
    List<UUID> withRelatives(String namespace, Set<UUID> alive) {
        Traverser<UUID> families = families();
        UUID lastHolder = keptUnder(namespace)
                .filter(each -> each.event() != Event.DROPPED)
                .max(Sighting.BY_TIME)
                .orElseThrow()
                .collection();
        List<UUID> line = new ArrayList<>(sameAs(lastHolder, families));
        for (int next = 0; next < line.size(); next++) {
            originalsOf(line.get(next))
                    .filter(original -> !line.contains(original))
                    .map(original -> sameAs(original, families))
                    .filter(original -> Collections.disjoint(original, alive))
                    .forEach(line::addAll);
        }
        Set<UUID> found = new LinkedHashSet<>(line);
        keptHolders.get(namespace).forEach(holder -> {
            if (!found.contains(holder)) {
                found.addAll(sameAs(holder, families));
            }
        });
        return List.copyOf(found);
    }

    /** Those that have been seen of {@code collections} or by {@code through} under one of {@code namespaces}, and those that are the same. */
    List<UUID> sameAsAny(List<UUID> collections, List<String> namespaces, ClusterTime through) {
        Traverser<UUID> families = families();
        return Stream.concat(
                        collections.stream().filter(this::hasSeen),
                        namespaces.stream()
                                .flatMap(this::keptUnder)
                                .filter(each -> !each.time().isAfter(through))
                                .map(Sighting::collection))
                .distinct()
                .flatMap(collection -> sameAs(collection, families).stream())
                .distinct()
                .toList();
    }

    boolean hasSeen(UUID collection) {
        return byCollection.containsKey(collection);
    }

    private Traverser<UUID> families() {
        MutableGraph<UUID> copies =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (UUID collection : Sets.union(byCollection.keySet(), loadedFrom.keySet())) {
            copies.addNode(collection);
            originalsOf(collection).forEach(original -> copies.putEdge(collection, original));
        }
        return Traverser.forGraph(copies);
    }

    private Set<UUID> sameAs(UUID collection, Traverser<UUID> families) {
        Set<UUID> family = Sets.newHashSet(families.breadthFirst(collection));
        Traverser<UUID> namesakes = Traverser.forGraph(each -> userNames.get(each).stream()
                .flatMap(name -> holders.get(name).stream())
                .filter(family::contains)
                .toList());
        return Sets.newLinkedHashSet(namesakes.breadthFirst(collection));
    }

    /** What it was copied from. A pipeline can read anything, so the output of {@code $out} has no original. */
    private Stream<UUID> originalsOf(UUID collection) {
        if (loadedFrom.containsKey(collection) || of(collection).isEmpty()) {
            return loadedFrom.get(collection).stream();
        }
        Sighting first = Collections.min(of(collection), Sighting.BY_TIME);
        if (Namespaces.isArriving(first.entry().name())) {
            return of(collection).stream().filter(Sighting::isOfUser).min(Sighting.BY_TIME).stream()
                    .flatMap(this::renamedTo);
        }
        return Namespaces.sourceOf(first.entry().name())
                .map(Stream::of)
                .orElseGet(() -> namesakesBefore(first).filter(earlier -> gaveWayTo(first, earlier)));
    }

    /** Where the log does not show its creation, only the name's last holder, or one that was dropped later, can have given way to it. */
    private Stream<UUID> namesakesBefore(Sighting first) {
        List<Sighting> earlier = under(first.entry().db() + "."
                        + Namespaces.withoutConversion(first.entry().name()))
                .filter(other -> other.isOfUser() && other.time().isBefore(first.time()))
                .toList();
        ClusterTime since = first.event() == Event.CREATED
                ? ClusterTime.MIN
                : earlier.stream().map(Sighting::time).reduce(ClusterTime.MIN, ClusterTime::max);
        return earlier.stream()
                .filter(other -> !other.time().isBefore(since)
                        || !recordedDrops
                                .getOrDefault(other.collection(), ClusterTime.MIN)
                                .isBefore(first.time()))
                .map(Sighting::collection)
                .distinct();
    }

    /** A rename between databases drops its source at once, and does not name it. So it counts only if no other drop could be it. */
    private Stream<UUID> renamedTo(Sighting arrival) {
        List<UUID> candidates = drops.stream()
                .filter(drop -> drop.time().isAfter(arrival.time())
                        && drop.time().seconds() - arrival.time().seconds() <= SECONDS_TO_DROP_A_SOURCE
                        && drop.isOfUser()
                        && !drop.entry().db().equals(arrival.entry().db())
                        && drop.entry().options().equals(arrival.entry().options())
                        && drop.entry().indexes().size()
                                == arrival.entry().indexes().size())
                .map(Sighting::collection)
                .distinct()
                .toList();
        return candidates.size() == 1 ? candidates.stream() : Stream.empty();
    }

    /**
     * An original ends under its name once the copy is made, whereas a name that is used again is dropped first. Of a collection
     * that is older than the log, only the name is known, and perhaps a recorded drop.
     */
    private boolean gaveWayTo(Sighting first, UUID earlier) {
        Sighting last = Collections.max(of(earlier), Sighting.BY_TIME);
        return last.entry()
                        .name()
                        .equals(Namespaces.withoutConversion(first.entry().name()))
                && !recordedDrops.getOrDefault(earlier, first.time()).isBefore(first.time())
                && (first.event() != Event.CREATED
                        || (last.event() == Event.DROPPED && last.time().isAfter(first.time())));
    }

    private void add(Sighting sighting) {
        if (sighting.event() == Event.DROPPED) {
            drops.add(sighting);
        }
        byCollection
                .computeIfAbsent(sighting.collection(), _ -> new ArrayList<>())
                .add(sighting);
        byName.computeIfAbsent(sighting.entry().namespace(), _ -> new ArrayList<>())
                .add(sighting);
        holders.put(sighting.entry().namespace(), sighting.collection());
        if (sighting.event() != Event.OUTLIVED) {
            keptHolders.put(sighting.entry().namespace(), sighting.collection());
        }
        if (sighting.isOfUser()) {
            userNames.put(sighting.collection(), sighting.entry().namespace());
        }
    }

    private void addUserName(UUID collection, String namespace) {
        holders.put(namespace, collection);
        keptHolders.put(namespace, collection);
        userNames.put(collection, namespace);
    }

    private List<Sighting> of(UUID collection) {
        return byCollection.getOrDefault(collection, List.of());
    }

    private Stream<Sighting> keptUnder(String namespace) {
        return under(namespace).filter(each -> each.event() != Event.OUTLIVED);
    }

    private Stream<Sighting> under(String namespace) {
        return byName.getOrDefault(namespace, List.of()).stream();
    }
}
