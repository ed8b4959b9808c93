package cutline.inspect;

import com.google.common.primitives.Bytes;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt.Part;
import cutline.past.Fills;
import cutline.past.IdRepair;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** What happened on one group, during one restorable span, to the collections that had a name and to some of their ids. */
final class GroupTrail {
    private static final Set<String> ROUTING = Set.of("config.databases", "config.collections", "config.chunks");
    private static final Set<String> NAMING =
            Set.of("config.databases", "config.collections", "config.system.sharding_ddl_coordinators");

    private final RunReader reader;
    private final String shard;
    private final Span span;
    private final Fold fold;
    private final IdRepair repair;
    private final RunSet log;
    private final RunSet runs;
    private final Sources first;
    private final Map<Key, Life> lives = new HashMap<>();
    private final Map<UUID, Fill.Logged> fills = new HashMap<>();

    /** Something that may change what users saw. With no {@code key} it is a change to the collection as a whole. */
    record Event(ClusterTime time, Part part, @Nullable Key key, byte @Nullable [] document, boolean dropsPart) {}

    /** One collection's names from the span's start on, and when its catalog entry changed. */
    private record Life(UUID uuid, List<String> names, List<Event> events) {}

    GroupTrail(RunReader reader, GroupView group, Span span) {
        this.first = group.sourcesAt(span.from());
        ClusterTime end = span.to()
                .min(group.coverage().epochAt(span.from()).orElseThrow().settled());
        this.reader = reader;
        this.shard = group.group().shard();
        this.span = span;
        this.fold = new Fold(first.from(), end);
        this.repair = new IdRepair(reader, first);
        this.log = group.logRuns(first.from(), end);
        this.runs = first.base().plus(log);
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        try (Cursor<Fold.State> states = fold.states(reader.scan(runs.in(catalog), catalog))) {
            states.forEachRemaining(this::noteCatalogChange);
        }
    }

    /** The collections that had one of these names here. */
    List<UUID> named(Set<String> namespaces) {
        return lives.values().stream()
                .filter(life -> life.names().stream().anyMatch(namespaces::contains))
                .map(Life::uuid)
                .toList();
    }

    /** Streams of events, each in order of time. */
    List<Cursor<Event>> events(Set<UUID> collections, List<BsonValue> ids) {
        List<Cursor<Event>> streams = new ArrayList<>();
        for (UUID collection : collections) {
            Life life = lives.get(Key.ofCatalogEntry(collection));
            if (life != null && !life.names().isEmpty()) {
                streams.add(Cursor.of(life.events()));
                new Part(shard, collection).keys(ids).forEach(key -> streams.add(statesOf(key)));
            }
        }
        return streams;
    }

    /** On the config group, the times at which a name or a range may have moved to another shard. */
    SortedSet<ClusterTime> routingChanges() {
        SortedSet<ClusterTime> times = new TreeSet<>();
        for (UUID table : named(ROUTING)) {
            KeyRange range = KeyRange.of(table);
            try (Cursor<Version> versions = reader.scan(log.in(range), range)) {
                versions.forEachRemaining(version -> times.add(version.time()));
            }
        }
        return times;
    }

    /**
     * A drop or a rename counts as done from a certain step of its coordinator, before any collection has changed. These
     * are the steps of those that may concern {@code namespaces}, whose ids hold the name of a collection or a database.
     */
    Cursor<Event> ddlSteps(Set<String> namespaces) {
        List<byte[]> endings = namespaces.stream()
                .map(namespace -> namespace.replace("." + Namespaces.BUCKETS_PREFIX, "."))
                .flatMap(namespace -> Stream.of(namespace, namespace.substring(0, namespace.indexOf('.'))))
                .map(name -> Lossless.bytes(name + '\0'))
                .toList();
        List<Event> steps = new ArrayList<>();
        for (UUID table : named(NAMING)) {
            KeyRange range = KeyRange.of(table);
            try (Cursor<Version> versions = reader.scan(log.in(range), range)) {
                versions.filter(version -> !version.time().isAfter(span.to()))
                        .filter(version -> endings.stream()
                                .anyMatch(name -> Bytes.indexOf(version.key().bytes(), name) >= 0))
                        .forEachRemaining(version ->
                                steps.add(new Event(version.time(), new Part(shard, table), null, null, false)));
            }
        }
        steps.sort(Comparator.comparing(Event::time));
        return Cursor.of(steps);
    }

    /** Every name that one of {@code collections} had here. */
    Stream<String> namesOf(Set<UUID> collections) {
        return lives.values().stream()
                .filter(life -> collections.contains(life.uuid()))
                .flatMap(life -> life.names().stream());
    }

    private Cursor<Event> statesOf(Key key) {
        Part part = new Part(shard, key.collection());
        Cursor<Version> own =
                reader.lookup(runs.around(List.of(key)), List.of(key)).map(repair::apply);
        Fill.Logged fill = fills.get(key.collection());
        return fold.states(fill == null ? own : Fills.replacing(own, fill, key, first, reader))
                .map(state -> new Event(state.cause().time(), part, key, state.document(), false));
    }

    private void noteCatalogChange(Fold.State state) {
        byte[] bytes = state.document();
        CatalogEntry entry = bytes == null ? null : CatalogEntry.fromBytes(bytes);
        Key key = state.cause().key();
        if (entry != null) {
            lives.putIfAbsent(key, new Life(entry.uuid(), new ArrayList<>(), new ArrayList<>()));
        }
        Life life = lives.get(key);
        if (life == null) {
            return;
        }
        ClusterTime time = state.cause().time();
        Fill.Logged.of(state.cause()).ifPresent(fill -> fills.put(life.uuid(), fill));
        if (!time.isAfter(span.from())) {
            life.names().clear();
        }
        if (entry != null) {
            life.names().add(entry.namespace());
        }
        life.events().add(new Event(time, new Part(shard, life.uuid()), null, null, entry == null));
    }
}
