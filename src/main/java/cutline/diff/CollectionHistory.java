package cutline.diff;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import cutline.archive.ArchiveView;
import cutline.archive.Fill;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.diff.GroupLog.CatalogChange;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Descent;
import cutline.past.Name;
import cutline.past.Seams;
import cutline.past.Seams.Doubt;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Which collection one name stood for, over a span. A drop, a rename, a reshard, {@code $out} and a load each change that. */
public final class CollectionHistory {
    private static final Set<String> NAMING_TABLES =
            Set.of("config.databases", "config.collections", "config.system.sharding_ddl_coordinators");

    private static final Set<Descent.Kind> MOVES = Set.of(Descent.Kind.RESHARD, Descent.Kind.MOVE_PRIMARY);

    private final ClusterLog log;
    private final String db;
    private final String name;
    private final boolean skipsExcluded;
    private final List<Generation> generations = new ArrayList<>();

    /**
     * A stretch in which the name stood for one collection, or for none. It holds no routing table, as a week can have
     * thousands.
     *
     * @param layoutChanges when the collection got or changed its shard key, or moved as a whole
     */
    public record Generation(Span span, @Nullable UUID uuid, List<ClusterTime> layoutChanges) {}

    /** What places documents on shards, apart from the moves of ranges. */
    private record Layout(
            @Nullable UUID uuid,
            @Nullable BsonDocument shardKey,
            @Nullable String onlyShard) {
        static final Layout NONE = new Layout(null, null, null);

        /**
         * Not on the removal of what has lost the name already. A sharded collection gives way only to one that a client makes
         * during a {@code dropDatabase}.
         */
        boolean dependsOn(CatalogChange change) {
            boolean isOwn = change.sides().anyMatch(entry -> entry.uuid().equals(uuid));
            return shardKey == null ? change.after() != null || isOwn : change.before() == null && !isOwn;
        }

        static Layout of(CollectionAt collection) {
            Sharding sharding = collection.sharding();
            return sharding == null
                    ? new Layout(
                            collection.uuid(),
                            null,
                            collection.parts().getFirst().shard())
                    : new Layout(collection.uuid(), sharding.key(), null);
        }
    }

    public CollectionHistory(ClusterLog log, String db, String name) {
        this(log, db, name, false);
    }

    private CollectionHistory(ClusterLog log, String db, String name, boolean skipsExcluded) {
        this.skipsExcluded = skipsExcluded;
        this.log = log;
        this.db = db;
        this.name = name;
        findGenerations();
    }

    /** Refuses a start that cannot be restored, a gap in the log, and a span for which there is an {@link #obstacle}. */
    public static CollectionHistory read(ArchiveView view, RunReader reader, String db, String name, Span span) {
        return read(view, reader, db, name, span, () -> ClusterLog.of(view, reader, span));
    }

    /** The same for a reader of many collections, which share the span's {@code log}. */
    public static CollectionHistory read(
            ArchiveView view, RunReader reader, String db, String name, Span span, Supplier<ClusterLog> log) {
        view.groupsAt(span.from());
        // First, as an exclusion is the better reason to give.
        CollectionHistory history = new CollectionHistory(log.get(), db, name);
        requireNoObstacle(view, reader, db + "." + name, span);
        return history;
    }

    /** The log for a reader of one {@code DB.COLLECTION}. It refuses as {@link #read} does. */
    public static ClusterLog trustedLog(ArchiveView view, RunReader reader, String namespace, Span span) {
        view.groupsAt(span.from());
        ClusterLog log = ClusterLog.of(view, reader, span);
        requireNoObstacle(view, reader, namespace, span);
        return log;
    }

    private static void requireNoObstacle(ArchiveView view, RunReader reader, String namespace, Span span) {
        obstacle(view, reader, namespace, span).ifPresent(doubt -> {
            throw new Refused(
                    Refused.Kind.TIME,
                    "the log does not tell what %s held throughout: %s; start at %s or later"
                            .formatted(namespace, doubt.reason(), doubt.time()));
        });
    }

    /** The latest reason why the state at the span's start and the log after it may not give what the collection held. */
    public static Optional<Doubt> obstacle(ArchiveView view, RunReader reader, String namespace, Span span) {
        Optional<Doubt> withdrawn = view.about(List.of(namespace))
                .withdrawnIn(span)
                .map(each ->
                        new Doubt(each.through().next(), "some of those times are withdrawn (" + each.reason() + ")"));
        return withdrawn.or(() -> new Seams(view, reader).about(namespace, span));
    }

    /**
     * Takes the name to stand for nothing while it is excluded, where the others refuse. The log does not show an exclusion
     * that a copy begins or ends, so no base may lie within the span.
     */
    public static CollectionHistory skippingExcluded(ClusterLog log, String db, String name) {
        return new CollectionHistory(log, db, name, true);
    }

    /** Oldest first. Together they cover the span. */
    public List<Generation> generations() {
        return generations;
    }

    /** The writes after the generation's start. Empty if the name stood for nothing then. */
    public Optional<DocumentWrites> writes(Generation generation) {
        return generation.uuid() == null
                ? Optional.empty()
                : Optional.of(new DocumentWrites(List.of(stretch(generation, _ -> log))));
    }

    /** The writes to what the name first stood for, for as long as it did so. A reshard or a {@code movePrimary} does not end that. */
    public Optional<DocumentWrites> writesOfFirst() {
        List<Generation> same = firstAndItsCopies();
        // Over the whole span, a copy's log would hold every document.
        return same.size() == 1
                ? writes(same.getFirst())
                : Optional.of(new DocumentWrites(
                        same.stream().map(each -> stretch(each, log::limitedTo)).toList()));
    }

    /** Leaves out what the name stood for before the collection that has it at the end. */
    public CollectionHistory sinceLastReplacement() {
        while (generations.size() > 1 && !isOfOneCollection()) {
            generations.removeFirst();
        }
        return this;
    }

    /** Leaves out the time before the collection was created, if that was under this name. One that was renamed had a past. */
    public CollectionHistory sinceCreation() {
        return sinceCreation(_ -> true);
    }

    /** The same, unless it held documents at its first moment. */
    public CollectionHistory sinceCreationIfEmpty() {
        return sinceCreation(cluster -> {
            CollectionAt collection = cluster.collection(db, name).orElseThrow();
            return collection.parts().stream().noneMatch(part -> {
                try (Cursor<Folded> documents = cluster.documents(collection, part, KeyRange.of(part.uuid()))) {
                    return documents.hasNext();
                }
            });
        });
    }

    private CollectionHistory sinceCreation(Predicate<ClusterAt> accepted) {
        if (generations.size() > 1
                && generations.getFirst().uuid() == null
                && isCreated(generations.get(1))
                && accepted.test(log.at(generations.get(1).span().from()))) {
            generations.removeFirst();
        }
        return this;
    }

    /** A shard that gets a range of it later creates it too. */
    private boolean isCreated(Generation generation) {
        Set<String> names = spellings(Stream.of(db + "." + name));
        List<CatalogChange> earliest = log.groups().stream()
                .flatMap(group -> group.catalogChanges().stream())
                .filter(change -> !change.time().isAfter(generation.span().from()))
                .filter(change -> change.sides().anyMatch(side -> side.uuid().equals(generation.uuid())))
                .toList();
        return earliest.stream().anyMatch(change -> change.before() == null)
                && earliest.stream().flatMap(CatalogChange::sides).allMatch(side -> names.contains(side.namespace()));
    }

    /** Whether {@link #writesOfFirst} covers the span. */
    public boolean isOfOneCollection() {
        return generations.getFirst().uuid() != null && firstAndItsCopies().size() == generations.size();
    }

    private List<Generation> firstAndItsCopies() {
        int count = 1;
        while (count < generations.size() && isMovedCopy(generations.get(count), generations.get(count - 1))) {
            count++;
        }
        return generations.subList(0, count);
    }

    /** A reshard's copy still has its working name when it begins to count, and a {@code movePrimary} has yet to drop the original. */
    private boolean isMovedCopy(Generation copy, Generation original) {
        UUID uuid = copy.uuid();
        if (uuid == null || original.uuid() == null) {
            return false;
        }
        ClusterAt after = log.at(copy.span().from());
        CollectionAt found = after.collection(db, name).orElseThrow();
        Name shared = Name.parse(found.namespace());
        Name own = after.group(found.parts().getFirst().shard())
                .collection(uuid)
                .map(entry -> new Name(db, entry.name()))
                .orElse(shared);
        ClusterTime end = original.span().to();
        boolean isMoving = log.at(end).ddlInFlight(db, name).equals(Optional.of("movePrimary"));
        Descent descent = new Descent();
        descent.add(Sighting.of(end, original.uuid(), shared, isMoving ? Event.MOVING : Event.SEEN));
        descent.add(Sighting.of(after.time(), uuid, own, Event.SEEN));
        return descent.originsOf(uuid, MOVES).anyMatch(move -> move.original().equals(original.uuid()));
    }

    private Stretch stretch(Generation generation, Function<Span, ClusterLog> logOver) {
        Span span = new Span(firstReadable(generation), generation.span().to());
        ClusterLog own = logOver.apply(span);
        ClusterAt start = own.at(span.from());
        CollectionAt collection = start.collection(db, name).orElseThrow();
        SortedMap<ClusterTime, CollectionAt> layouts = new TreeMap<>(Map.of(start.time(), collection));
        generation.layoutChanges().stream()
                .filter(span.from()::isBefore)
                .forEach(time ->
                        layouts.put(time, log.at(time).collection(db, name).orElseThrow()));
        Owners owners = new Owners(layouts, generation.span().to(), log.groups().getFirst());
        return new Stretch(own, span, start, collection, owners);
    }

    /**
     * A restore by files renames its collections into place during its switch. This store has their documents from the end of
     * that, and earlier only through their source. Only a partial restore lets clients write before.
     */
    private ClusterTime firstReadable(Generation generation) {
        ClusterTime from = generation.span().from();
        return log.endOfRestoreAt(from)
                .filter(generation.span()::contains)
                .filter(_ -> fillsAt(log.at(from)).anyMatch(fill -> !log.serves(from, fill)))
                .orElse(from);
    }

    private Stream<Fill> fillsAt(ClusterAt cluster) {
        CollectionAt collection = cluster.collection(db, name).orElseThrow();
        return collection.parts().stream()
                .flatMap(part -> cluster.group(part).fills().stream())
                .map(Fill.Logged::fill)
                .filter(fill -> fill.collection().equals(collection.uuid()));
    }

    /** Refuses unless the name {@linkplain #isOfOneCollection stood for one collection} throughout. */
    public DocumentWrites requireOneCollection() {
        Generation first = generations.getFirst();
        if (first.uuid() == null) {
            throw new Refused("there was no collection %s.%s at %s%s"
                    .formatted(
                            db,
                            name,
                            first.span().from().describe(),
                            generations.size() == 1
                                    ? ""
                                    : "; it appeared at "
                                            + first.span().to().next().describe()));
        }
        int same = firstAndItsCopies().size();
        if (same < generations.size()) {
            ClusterTime last = generations.get(same - 1).span().to();
            throw new Refused(("%s.%s was %s at %s; 'cutline restore --only %s.%s --time %s' brings back what it held"
                            + " just before")
                    .formatted(
                            db,
                            name,
                            generations.get(same).uuid() == null
                                    ? "dropped or renamed"
                                    : "replaced by another collection, as by a restore or $out,",
                            last.next().describe(),
                            db,
                            name,
                            log.lastRestorable(db + "." + name, last).orElse(last)));
        }
        return writesOfFirst().orElseThrow();
    }

    private void findGenerations() {
        Span span = log.span();
        Set<String> names = spellings(Stream.of(db + "." + name));
        List<CatalogChange> changes = Parallel.flatMap(
                        ClusterLog.GROUPS_AT_ONCE, log.groups(), GroupLog::catalogChanges)
                .filter(change -> change.sides().anyMatch(side -> names.contains(side.namespace())))
                .filter(change -> !isOfIndexesOnly(change))
                .toList();
        Set<ClusterTime> steps = ddlSteps(spellings(Stream.concat(
                names.stream(), changes.stream().flatMap(CatalogChange::sides).map(CatalogEntry::namespace))));
        // Looking at such a time refuses the span.
        changes.stream()
                .filter(change -> change.sides().anyMatch(CatalogEntry::isExcluded))
                .forEach(change -> steps.add(change.time()));
        steps.add(span.to());
        ListMultimap<ClusterTime, CatalogChange> changesAt = Multimaps.index(changes, CatalogChange::time);
        SortedSet<ClusterTime> times = new TreeSet<>(Sets.union(steps, changesAt.keySet()));

        ClusterTime from = span.from();
        Layout layout = layoutAt(from);
        List<ClusterTime> layoutChanges = new ArrayList<>();
        for (ClusterTime time : times.tailSet(from.next())) {
            boolean mayDiffer =
                    steps.contains(time) || changesAt.get(time).stream().anyMatch(layout::dependsOn);
            Layout next = mayDiffer ? layoutAt(time) : layout;
            if (!Objects.equals(next.uuid(), layout.uuid())) {
                generations.add(new Generation(new Span(from, time.previous()), layout.uuid(), layoutChanges));
                from = time;
                layoutChanges = new ArrayList<>();
            } else if (!next.equals(layout)) {
                layoutChanges.add(time);
            }
            layout = next;
        }
        generations.add(new Generation(new Span(from, span.to()), layout.uuid(), layoutChanges));
    }

    private Layout layoutAt(ClusterTime time) {
        ClusterAt cluster = log.at(time);
        return skipsExcluded && cluster.isExcluded(db, name)
                ? Layout.NONE
                : cluster.collection(db, name).map(Layout::of).orElse(Layout.NONE);
    }

    private static boolean isOfIndexesOnly(CatalogChange change) {
        CatalogEntry before = change.before();
        CatalogEntry after = change.after();
        return before != null
                && after != null
                && before.namespace().equals(after.namespace())
                && before.options().equals(after.options());
    }

    /** A time series has two names. */
    private static Set<String> spellings(Stream<String> namespaces) {
        return namespaces
                .map(Withdrawal::visible)
                .flatMap(each -> Stream.of(each, each.replaceFirst("\\.", "." + Namespaces.BUCKETS_PREFIX)))
                .collect(Collectors.toSet());
    }

    /**
     * A drop or a rename counts as done from a certain step of its coordinator, whatever the collections show then. These
     * are the steps of those that may concern {@code namespaces}, whose ids hold the name of a collection or a database.
     */
    private Set<ClusterTime> ddlSteps(Set<String> namespaces) {
        List<byte[]> endings = namespaces.stream()
                .flatMap(namespace -> Stream.of(namespace, namespace.substring(0, namespace.indexOf('.'))))
                .distinct()
                .map(each -> Lossless.bytes(each + '\0'))
                .toList();
        Set<ClusterTime> steps = ConcurrentHashMap.newKeySet();
        Parallel.forEach(ClusterLog.GROUPS_AT_ONCE, log.groups(), group -> {
            for (UUID table : group.named(NAMING_TABLES)) {
                try (Cursor<Version> versions = group.versions(KeyRange.of(table))) {
                    versions.filter(version -> !isStepOfDropDatabase(version))
                            .filter(version -> endings.stream()
                                    .anyMatch(ending ->
                                            Bytes.indexOf(version.key().bytes(), ending) >= 0))
                            .forEachRemaining(version -> steps.add(version.time()));
                }
            }
        });
        return steps;
    }

    /** It takes one for each sharded collection, and none changes what a name stands for. */
    private boolean isStepOfDropDatabase(Version version) {
        byte[] key = version.key().bytes();
        return Bytes.indexOf(key, Lossless.bytes(ClusterAt.DROP_DATABASE)) >= 0
                && Bytes.indexOf(key, Lossless.bytes(db + '.')) < 0;
    }
}
