package cutline.diff;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.RunSet;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.LargeValidators;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One group's log over a span, with what it held when the span began. Threads may share it. */
public final class GroupLog {
    private final RunReader reader;
    private final Group group;
    private final Supplier<GroupAt> start;
    private final Span span;
    private final GroupView view;
    private final RunSet runs;
    private final Supplier<List<CatalogChange>> catalogChanges = Suppliers.memoize(this::readCatalogChanges);

    private final Supplier<Map<UUID, NavigableMap<ClusterTime, String>>> names = Suppliers.memoize(this::readNames);

    /** A side is null where the collection did not exist on this group. */
    public record CatalogChange(
            ClusterTime time,
            @Nullable CatalogEntry before,
            @Nullable CatalogEntry after) {
        public Stream<CatalogEntry> sides() {
            return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after));
        }
    }

    public GroupLog(RunReader reader, GroupView view, Span span, Supplier<GroupAt> start) {
        this.reader = reader;
        this.group = view.group();
        this.view = view;
        this.start = start;
        // A shard's log ends when it is removed.
        this.span = new Span(
                span.from(),
                span.to().min(view.coverage().epochAt(span.from()).orElseThrow().settled()));
        this.runs = view.logRuns(span.from(), this.span.to());
    }

    public Group group() {
        return group;
    }

    /** This group's share of the span. */
    Span span() {
        return span;
    }

    /** What it held when its span began. */
    GroupAt start() {
        return start.get();
    }

    /** The time in the span after which the log has its {@link cutline.oplog.LogNotes}, unless it has them throughout. */
    Optional<ClusterTime> notedAfter() {
        return Optional.of(requireNonNullElse(view.log().notedAfter(), ClusterTime.MAX)
                        .min(span.to()))
                .filter(span.from()::isBefore);
    }

    /** Those with the summaries of the times after {@code time}. A summary has the time of its second's first write. */
    RunSet runsSummarising(ClusterTime time) {
        return view.logRuns(ClusterTime.of(time.max(span.from()).seconds(), 0).previous(), span.to());
    }

    /** Whether the log names any document of the collection. A migration counts. */
    public boolean touches(UUID collection) {
        try (Cursor<Version> versions = versions(KeyRange.of(collection))) {
            return versions.hasNext();
        }
    }

    /** The name that applications knew a collection by. Empty if this group did not have it in the span. */
    Optional<String> nameOf(UUID collection, ClusterTime time) {
        return Optional.ofNullable(names.get().get(collection))
                .map(own -> requireNonNullElse(own.floorEntry(time), own.firstEntry())
                        .getValue());
    }

    /** {@code times} cut wherever the collection may have got another name. */
    List<Span> cutAtRenames(UUID collection, Span times) {
        List<Span> pieces = new ArrayList<>();
        ClusterTime from = times.from();
        for (ClusterTime change : names.get()
                .getOrDefault(collection, Collections.emptyNavigableMap())
                .subMap(from, false, times.to(), true)
                .keySet()) {
            pieces.add(new Span(from, change.previous()));
            from = change;
        }
        pieces.add(new Span(from, times.to()));
        return pieces;
    }

    private Map<UUID, NavigableMap<ClusterTime, String>> readNames() {
        Map<UUID, NavigableMap<ClusterTime, String>> read = new HashMap<>();
        BiConsumer<ClusterTime, CatalogEntry> note =
                (time, entry) -> read.computeIfAbsent(entry.uuid(), _ -> new TreeMap<>())
                        .put(time, Withdrawal.visible(entry.namespace()));
        start.get().catalog().forEach(entry -> note.accept(span.from(), entry));
        catalogChanges()
                .forEach(change ->
                        Stream.ofNullable(change.after()).forEach(entry -> note.accept(change.time(), entry)));
        return read;
    }

    List<RunRef> runs(KeyRange range) {
        return runs.in(range);
    }

    Cursor<Version> versions(KeyRange range) {
        return reader.scan(runs.in(range), range).filter(this::isInSpan);
    }

    Cursor<Version> versions(List<Key> sortedKeys) {
        return reader.lookup(runs.around(sortedKeys), sortedKeys).filter(this::isInSpan);
    }

    /** By collection, and then oldest first. */
    public List<CatalogChange> catalogChanges() {
        return catalogChanges.get();
    }

    /** The collections that this group had at any time in the span, with each name that they had. */
    public Stream<CatalogEntry> collections() {
        return Stream.concat(
                start.get().catalog().stream(), catalogChanges().stream().flatMap(CatalogChange::sides));
    }

    /** Those that had one of these names. */
    public List<UUID> named(Set<String> namespaces) {
        return collections()
                .filter(entry -> namespaces.contains(entry.namespace()))
                .map(CatalogEntry::uuid)
                .distinct()
                .toList();
    }

    /**
     * The states of the changed documents of one of the cluster's own tables, starting with those at the span's start. It
     * holds their keys in memory.
     */
    public Cursor<Fold.State> states(UUID table) {
        KeyRange range = KeyRange.of(table);
        List<Key> changed = new ArrayList<>();
        try (Cursor<Version> versions = versions(range)) {
            versions.forEachRemaining(version -> {
                if (changed.isEmpty() || !changed.getLast().equals(version.key())) {
                    changed.add(version.key());
                }
            });
        }
        if (changed.isEmpty()) {
            return Cursor.of(List.of());
        }
        Cursor<Version> images = start.get()
                .lookup(changed)
                .map(held -> new Version(held.key(), span.from(), 0, Version.Kind.IMAGE, held.bytes()));
        return new Fold(span.from(), span.to()).states(Cursor.merge(List.of(images, versions(range))));
    }

    private List<CatalogChange> readCatalogChanges() {
        List<CatalogChange> changes = new ArrayList<>();
        Map<Key, CatalogEntry> entries = new HashMap<>();
        try (Cursor<Fold.State> states = states(Key.CATALOG)) {
            states.forEachRemaining(state -> {
                byte[] bytes = state.document();
                CatalogEntry after = bytes == null ? null : CatalogEntry.fromBytes(bytes);
                LargeValidators.requireRoom();
                CatalogEntry before = entries.get(state.cause().key());
                entries.compute(state.cause().key(), (_, _) -> after);
                if (isInSpan(state.cause()) && !Objects.equals(before, after)) {
                    changes.add(new CatalogChange(state.cause().time(), before, after));
                }
            });
        }
        return changes;
    }

    private boolean isInSpan(Version version) {
        return version.time().isAfter(span.from()) && !version.time().isAfter(span.to());
    }
}
