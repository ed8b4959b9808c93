package cutline.inspect;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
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
import cutline.fold.Unfoldable;
import cutline.past.ClusterAt;
import cutline.past.Descent;
import cutline.past.Descent.Kind;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which collections have had which names, as far as a store and the cluster's {@link Origin}s show, and which of them are one collection to their users.
 *
 * <p>A load, a reshard, {@code movePrimary} and {@code convertToCapped} copy a collection to a new UUID. Two are <i>the same</i> if
 * such copies connect them and they have had a name in common. Neither is enough alone: a scratch name serves unrelated
 * collections in turn, and a copy under another name has a life of its own. A rename between databases needs no common name.
 */
final class NameHolders {
    private static final int GROUPS_AT_ONCE = 16;
    /** A wrong guess would erase a stranger's document. */
    private static final Set<Kind> COPIES = EnumSet.complementOf(EnumSet.of(Kind.LIKELY_RENAME, Kind.OUT));

    private final Descent descent = new Descent();
    private final ListMultimap<String, Sighting> kept = ArrayListMultimap.create();
    private final SetMultimap<UUID, UUID> loadedFrom = LinkedHashMultimap.create();
    private final SetMultimap<UUID, String> userNames = LinkedHashMultimap.create();
    private final SetMultimap<String, UUID> holders = LinkedHashMultimap.create();
    private final SetMultimap<String, UUID> keptHolders = LinkedHashMultimap.create();
    private final Set<UUID> seenCreated = new HashSet<>();
    private final Set<UUID> namedOnRecord = new HashSet<>();
    private final SetMultimap<UUID, String> shards = LinkedHashMultimap.create();
    private final NavigableSet<ClusterTime> wholeCatalogs = new TreeSet<>();

    /** Those that copies connect, and among these the pairs that a rename between databases does. */
    private record Families(Traverser<UUID> byCopies, SetMultimap<UUID, UUID> renamed) {}

    /** Reads every catalog change that {@code view} has. */
    static NameHolders in(ArchiveView view, RunReader reader) {
        NameHolders holders = new NameHolders();
        keptBackups(view, reader).forEach(holders::addKept);
        for (Span span : view.asLogged().window().spans()) {
            ClusterLog log = ClusterLog.of(view, reader, span);
            Parallel.flatMap(GROUPS_AT_ONCE, log.groups(), GroupLog::catalogChanges)
                    .forEach(holders::add);
            log.groups()
                    .forEach(group -> group.collections()
                            .forEach(entry ->
                                    holders.addShard(entry.uuid(), group.group().shard())));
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
        wholeCatalogs.add(cluster.time());
        cluster.groups().forEach(group -> addCatalog(cluster, group.shard()));
    }

    /** A group that has lost its catalog has kept no document, and must not hide the other groups' names. */
    private void addKept(ClusterAt backup) {
        wholeCatalogs.add(backup.time());
        backup.groups().forEach(group -> {
            try {
                addCatalog(backup, group.shard());
            } catch (Unfoldable lost) {
                wholeCatalogs.remove(backup.time());
            }
        });
    }

    private void addCatalog(ClusterAt cluster, String shard) {
        cluster.group(shard).catalog().forEach(entry -> {
            add(cluster.time(), entry);
            addShard(entry.uuid(), shard);
        });
    }

    void addShard(UUID collection, String shard) {
        shards.put(collection, shard);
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
        UUID collection = rename.collection();
        if (rename.from() != null) {
            add(Sighting.of(rename.time().previous(), collection, Name.parse(rename.from()), Event.SEEN), isOutlived);
        } else if (rename.to() != null) {
            seenCreated.add(collection);
        }
        if (rename.to() != null) {
            namedOnRecord.add(collection);
            add(Sighting.of(rename.time(), collection, Name.parse(rename.to()), Event.SEEN), isOutlived);
        } else {
            descent.addEnd(collection, rename.time());
        }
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
        Families families = families();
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
        Families families = families();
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
        return descent.collections().contains(collection);
    }

    /** Every {@code DB.COLLECTION} that users have known any of them by. */
    List<String> namesOf(List<UUID> collections) {
        return collections.stream()
                .flatMap(each -> userNames.get(each).stream())
                .distinct()
                .toList();
    }

    /** What the store and the records show of it at the times kept, the latest first. */
    Stream<CatalogEntry> entriesOf(UUID collection) {
        return userNames.get(collection).stream()
                .flatMap(this::keptUnder)
                .filter(each -> each.collection().equals(collection))
                .sorted(Sighting.BY_TIME.reversed())
                .map(Sighting::entry);
    }

    /** The others that may be the same as one of {@code known}, where nothing shows whether they are. */
    List<UUID> possibleRelatives(List<UUID> known, Set<UUID> alive) {
        Families families = families();
        Set<UUID> continued =
                descent.collections().stream().flatMap(this::originalsOf).collect(Collectors.toSet());
        List<Sighting> vanished = descent.collections().stream()
                .filter(each -> !alive.contains(each) && !continued.contains(each))
                .flatMap(each -> descent.lastOf(each).stream())
                .filter(last -> last.isOfUser() && last.event() != Event.DROPPED)
                .toList();
        Set<UUID> found = new LinkedHashSet<>();
        // Back and forth apart, as two that may have one source are not therefore related.
        Traverser.<UUID>forGraph(each -> possibleOriginalsOf(each, vanished)
                        .flatMap(original -> sameAs(original, families).stream())
                        .toList())
                .breadthFirst(known)
                .forEach(found::add);
        Traverser.<UUID>forGraph(each -> {
                    List<Sighting> own = vanished.stream()
                            .filter(last -> last.collection().equals(each))
                            .toList();
                    return descent.collections().stream()
                            .filter(copy -> possibleOriginalsOf(copy, own).anyMatch(each::equals))
                            .flatMap(copy -> sameAs(copy, families).stream())
                            .toList();
                })
                .breadthFirst(known)
                .forEach(found::add);
        return List.copyOf(Sets.difference(found, Set.copyOf(known)));
    }

    /** Whether a record names it. One that no record names has been there for as long as the records go back. */
    boolean isOnRecord(UUID collection) {
        return namedOnRecord.contains(collection);
    }

    /** Even if that was before any time that is kept. */
    Optional<Sighting> lastOf(UUID collection) {
        return descent.lastOf(collection);
    }

    /** As far as it is known: from its first sighting to its drop, or else to its last sighting. */
    Optional<Span> lifeOf(UUID collection) {
        return descent.firstOf(collection)
                .map(first -> new Span(
                        first.time(),
                        descent.endOf(collection)
                                .orElse(descent.lastOf(collection).orElse(first).time())));
    }

    /** Lets a name lead to the collection that ended under it, though that was before any time that is kept. */
    void recall(Sighting last) {
        add(last, false);
    }

    /** Of the collections that are gone, the one that was the last to end under that name. */
    Optional<Sighting> lastToEndAs(String namespace) {
        return holders.get(namespace).stream()
                .flatMap(each -> descent.lastOf(each).stream())
                .filter(last -> last.entry().namespace().equals(namespace))
                .max(Sighting.BY_TIME);
    }

    private Stream<UUID> possibleOriginalsOf(UUID collection, List<Sighting> vanished) {
        Optional<Sighting> unexplained = descent.firstOf(collection)
                .filter(Sighting::isOfUser)
                .filter(_ -> originalsOf(collection).findAny().isEmpty());
        return Stream.concat(
                descent.likeliestSourcesOf(collection),
                unexplained.stream()
                        .flatMap(first -> vanished.stream().filter(last -> mayContinue(first, last)))
                        .map(Sighting::collection));
    }

    /**
     * One that turns up where neither a log nor a record reaches may be any that vanished there. If only the creation or only the drop
     * is known, the two may be the halves of a {@code movePrimary}, of which one shard's log has a gap.
     */
    private boolean mayContinue(Sighting first, Sighting last) {
        boolean knowsCreation = seenCreated.contains(first.collection());
        Optional<ClusterTime> drop = descent.endOf(last.collection());
        if (!last.time().isBefore(first.time())) {
            return false;
        }
        if (!knowsCreation && drop.isEmpty()) {
            return true;
        }
        if (!first.entry().db().equals(last.entry().db())
                || !wholeCatalogs
                        .subSet(last.time(), false, first.time(), false)
                        .isEmpty()) {
            return false;
        }
        Set<String> left = shards.get(last.collection());
        Set<String> reached = shards.get(first.collection());
        if (knowsCreation && drop.isPresent()) {
            // An earlier release recorded a drop without its name.
            return !namedOnRecord.contains(last.collection())
                    && drop.get().isAfter(first.time())
                    && Collections.disjoint(left, reached);
        }
        // A record, unlike the log, does not say on which shard it was created.
        return (first.event() != Event.CREATED
                        && (reached.isEmpty() || first.name().equals(last.name())))
                || !left.containsAll(reached);
    }

    private Families families() {
        MutableGraph<UUID> copies =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (UUID collection : Sets.union(descent.collections(), loadedFrom.keySet())) {
            copies.addNode(collection);
            originalsOf(collection).forEach(original -> copies.putEdge(collection, original));
        }
        SetMultimap<UUID, UUID> renamed = LinkedHashMultimap.create();
        descent.copies(Set.of(Kind.RENAME_BETWEEN_DATABASES)).forEach(rename -> {
            renamed.put(rename.original(), rename.copy());
            renamed.put(rename.copy(), rename.original());
        });
        return new Families(Traverser.forGraph(copies), renamed);
    }

    private Set<UUID> sameAs(UUID collection, Families families) {
        Set<UUID> family = Sets.newHashSet(families.byCopies().breadthFirst(collection));
        Traverser<UUID> namesakes = Traverser.forGraph(each -> Stream.concat(
                        userNames.get(each).stream().flatMap(name -> holders.get(name).stream()),
                        families.renamed().get(each).stream())
                .filter(family::contains)
                .toList());
        return Sets.newLinkedHashSet(namesakes.breadthFirst(collection));
    }

    /** A promotion keeps the UUID, so its origin says nothing of earlier copies. */
    private Stream<UUID> originalsOf(UUID collection) {
        Set<UUID> sources = Sets.difference(loadedFrom.get(collection), Set.of(collection));
        return sources.isEmpty()
                ? descent.originsOf(collection, COPIES)
                        .filter(copy -> !mayBeANewUseOfTheName(copy))
                        .map(Descent.Copy::original)
                : sources.stream();
    }

    /** Only the drop of the name's last holder, if it were known, would tell a creation from the first half of a move. */
    private boolean mayBeANewUseOfTheName(Descent.Copy copy) {
        return copy.kind() == Kind.NAMESAKE
                && seenCreated.contains(copy.copy())
                && descent.firstOf(copy.copy()).filter(Sighting::isOfUser).isPresent()
                && descent.endOf(copy.original()).isEmpty();
    }

    private void add(Sighting sighting) {
        add(sighting, false);
    }

    /** @param isOutlived whether it is from before any time that is kept */
    private void add(Sighting sighting, boolean isOutlived) {
        descent.add(sighting);
        if (sighting.event() == Event.CREATED) {
            seenCreated.add(sighting.collection());
        }
        holders.put(sighting.entry().namespace(), sighting.collection());
        if (!isOutlived) {
            kept.put(sighting.entry().namespace(), sighting);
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

    private Stream<Sighting> keptUnder(String namespace) {
        return kept.get(namespace).stream();
    }
}
