package cutline.inspect;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Table;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.inspect.GroupTrail.Event;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * The versions that users saw under one name and id. It replays every shard's copies side by side and keeps the owner's,
 * so migrations and resharding do not show, while drops and renames do. For one use.
 */
public final class History {
    private static final int GROUPS_AT_ONCE = 16;

    private final ArchiveView view;
    private final RunReader reader;
    private final String db;
    private final String name;
    private final List<BsonValue> ids;
    private final Table<Part, Key, Folded> copies = HashBasedTable.create();
    private List<RawBsonDocument> seen = List.of();

    /** What the name stood for from {@code cluster}'s time until the routing or the catalog next changed. */
    private record Resolved(ClusterAt cluster, Optional<CollectionAt> collection) {}

    public History(ArchiveView view, String db, String name, List<BsonValue> ids) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.db = db;
        this.name = name;
        this.ids = ids;
    }

    /** Reports, oldest first, what happened in the restorable part of {@code wanted}. */
    public void replay(Span wanted, Consumer<Revision> out) {
        for (Span kept : view.window().spans()) {
            Span span = new Span(kept.from().max(wanted.from()), kept.to().min(wanted.to()));
            if (!span.from().isAfter(span.to())) {
                replaySpan(span, out);
            }
        }
    }

    private void replaySpan(Span span, Consumer<Revision> out) {
        List<GroupTrail> trails =
                Parallel.map(GROUPS_AT_ONCE, view.groupsAt(span.from()), group -> new GroupTrail(reader, group, span));
        Set<String> names = Set.of(db + "." + name, db + "." + Namespaces.BUCKETS_PREFIX + name);
        Set<UUID> collections = new HashSet<>();
        trails.forEach(trail -> collections.addAll(trail.named(names)));
        // A span can end when the config group has given the name to a resharded copy, and no shard has yet.
        trails.forEach(trail -> collections.addAll(trail.named(reshardingNames(collections))));
        List<Cursor<Event>> streams = Collections.synchronizedList(new ArrayList<>());
        Set<String> everyName =
                trails.stream().flatMap(trail -> trail.namesOf(collections)).collect(Collectors.toSet());
        try {
            Parallel.forEach(GROUPS_AT_ONCE, trails, trail -> {
                streams.addAll(trail.events(collections, ids));
                streams.add(trail.ddlSteps(everyName));
            });
            Parallel.map(GROUPS_AT_ONCE, streams, Cursor::hasNext); // Makes their first requests side by side.
            PeekingIterator<Event> events =
                    Iterators.peekingIterator(Iterators.mergeSorted(streams, Comparator.comparing(Event::time)));
            walk(span.from(), events, trails.getFirst().routingChanges(), out);
        } finally {
            List.copyOf(streams).forEach(Cursor::close);
        }
    }

    private Set<String> reshardingNames(Set<UUID> originals) {
        return originals.stream()
                .flatMap(
                        uuid -> Stream.of(db + ".system.resharding." + uuid, db + ".system.buckets.resharding." + uuid))
                .collect(Collectors.toSet());
    }

    private void walk(
            ClusterTime start, PeekingIterator<Event> events, SortedSet<ClusterTime> routing, Consumer<Revision> out) {
        copies.clear();
        applyThrough(start, events);
        Resolved resolved = resolve(start);
        report(start, false, visible(resolved), out);
        while (events.hasNext()) {
            ClusterTime time = events.peek().time();
            boolean catalogChanged = applyThrough(time, events);
            if (catalogChanged
                    || !routing.subSet(resolved.cluster().time().next(), time.next())
                            .isEmpty()) {
                resolved = resolve(time);
            }
            report(time, true, visible(resolved), out);
        }
    }

    /** Returns whether a catalog entry changed. */
    private boolean applyThrough(ClusterTime time, PeekingIterator<Event> events) {
        boolean catalogChanged = false;
        while (events.hasNext() && !events.peek().time().isAfter(time)) {
            Event event = events.next();
            Key key = event.key();
            byte[] document = event.document();
            catalogChanged |= key == null;
            if (event.dropsPart()) {
                copies.row(event.part()).clear();
            } else if (key != null && document == null) {
                copies.remove(event.part(), key);
            } else if (key != null && document != null) {
                copies.put(event.part(), key, new Folded(key, document, Position.NONE));
            }
        }
        return catalogChanged;
    }

    private Resolved resolve(ClusterTime time) {
        ClusterAt cluster = ClusterAt.of(view, time, reader);
        return new Resolved(cluster, cluster.collection(db, name));
    }

    private List<RawBsonDocument> visible(Resolved resolved) {
        List<RawBsonDocument> visible = new ArrayList<>();
        resolved.collection().ifPresent(collection -> {
            for (Part part : collection.parts()) {
                resolved.cluster()
                        .owned(collection, part, Cursor.of(copies.row(part).values()))
                        .forEachRemaining(document -> visible.add(new RawBsonDocument(document.bytes())));
            }
        });
        return visible;
    }

    private void report(ClusterTime time, boolean exact, List<RawBsonDocument> now, Consumer<Revision> out) {
        List<RawBsonDocument> left = without(seen, now);
        List<RawBsonDocument> came = without(now, seen);
        for (int i = 0; i < Math.max(left.size(), came.size()); i++) {
            out.accept(new Revision(
                    time, exact, i < left.size() ? left.get(i) : null, i < came.size() ? came.get(i) : null));
        }
        seen = now;
    }

    /** By bytes, as documents that differ only in the order of their fields are {@code equals}. */
    private static List<RawBsonDocument> without(List<RawBsonDocument> all, List<RawBsonDocument> others) {
        return all.stream()
                .filter(one -> others.stream()
                        .noneMatch(other -> one.getByteBuffer()
                                .asNIO()
                                .equals(other.getByteBuffer().asNIO())))
                .toList();
    }
}
