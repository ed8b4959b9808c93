package cutline.past;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one group held at one time, from the store alone. Orphans are included: who owned a document is a question for
 * the whole cluster. Any number of threads may share it.
 */
public final class GroupAt {
    private static final byte[] ID = "_id".getBytes(StandardCharsets.UTF_8);

    private final RunReader reader;
    private final RunSet runs;
    private final RunSet earlierLog;
    private final Fold fold;
    private final IdRepair repair;
    private final Function<Fill, Archive> origins;
    private final Supplier<Catalog> catalog = Suppliers.memoize(this::readCatalog);
    private final Supplier<Set<UUID>> capped = Suppliers.memoize(() -> catalog().stream()
            .filter(CatalogEntry::isCapped)
            .map(CatalogEntry::uuid)
            .collect(Collectors.toSet()));

    /**
     * @param lastDrops a collection can leave a shard and come back under the same UUID, without its old documents; a fill
     *     replaces them too
     */
    private record Catalog(Map<UUID, CatalogEntry> entries, Map<Key, ClusterTime> lastDrops, Fills fills) {}

    public GroupAt(ObjectStore store, Sources sources) {
        this(new RunReader(store), sources);
    }

    public GroupAt(RunReader reader, Sources sources) {
        this.reader = reader;
        this.runs = sources.runs();
        this.earlierLog = sources.earlierLog();
        this.fold = new Fold(sources.from(), sources.time(), this::describe);
        this.origins = sources.origins();
        this.repair = new IdRepair(reader, sources);
    }

    public ClusterTime time() {
        return fold.time();
    }

    /** The collections that existed, in key order. */
    public List<CatalogEntry> catalog() {
        return List.copyOf(catalog.get().entries().values());
    }

    public Optional<CatalogEntry> collection(UUID uuid) {
        return Optional.ofNullable(catalog.get().entries().get(uuid));
    }

    /** What restores by files put into those collections since the base, and is still read from its source. */
    public List<Fill.Logged> fills() {
        return catalog.get().fills().all();
    }

    /** In key order. A range that covers {@link Key#CATALOG} yields the catalog's entries as documents too. */
    public Cursor<Folded> documents(KeyRange range) {
        Cursor<Folded> folded = fold.documents(versions(range)).map(this::checked);
        EarlierInserts inserts = new EarlierInserts(reader, earlierLog, range);
        Cursor<Folded> placed = folded.map(document ->
                document.position().lacksOrdinal() && isCapped(document.key()) ? inserts.complete(document) : document);
        return Cursor.of(placed, () -> {
            try (inserts) {
                folded.close();
            }
        });
    }

    /** Whether the key is that of a document of a capped collection. */
    public boolean isCapped(Key key) {
        Set<UUID> collections = capped.get();
        return !collections.isEmpty() && collections.contains(key.collection());
    }

    /** Those of {@code sortedKeys} that existed. */
    public Cursor<Folded> lookup(List<Key> sortedKeys) {
        return fold.documents(versions(sortedKeys)).map(this::checked);
    }

    /** The first part of a {@link #lookup}, which needs no catalog and is remembered. */
    List<RunRef> runsAround(List<Key> sortedKeys) {
        return runs.around(sortedKeys);
    }

    /** The states that the documents went through since the base, in collections that still existed. */
    public Cursor<Fold.State> states(List<Key> sortedKeys) {
        return fold.states(versions(sortedKeys));
    }

    /** About how many bytes of base and log the range holds. The documents come to no more, give or take a few blocks. */
    public long estimateBytes(KeyRange range) {
        return reader.estimateBytes(runs.in(range), range)
                + shares(range)
                        .mapToLong(share -> share.source().estimateBytes(share.inSource(range)))
                        .sum();
    }

    /** The runs that reading {@code range} may open, with those of its fills' sources, whose keys differ. */
    public List<RunRef> runsFor(KeyRange range) {
        return Stream.concat(
                        runs.in(range).stream(),
                        shares(range).flatMap(share -> share.source().runsFor(share.inSource(range)).stream()))
                .toList();
    }

    /** It may also be true because of a neighbour in the same run. */
    public boolean hasLargeDocuments(KeyRange range) {
        return LargeDocuments.areIn(runsFor(range));
    }

    /** The same for a {@link #lookup}. */
    public boolean hasLargeDocuments(List<Key> sortedKeys) {
        return LargeDocuments.areIn(runs.around(sortedKeys))
                || catalog.get().fills().around(sortedKeys).stream()
                        .anyMatch(share -> share.source().hasLargeDocuments(share.inSource(sortedKeys)));
    }

    /** Keys that cut {@code range} into pieces of about {@code pieceBytes}. The same sources give the same keys. */
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        Stream<Key> ofSources = shares(range)
                .flatMap(share -> Stream.concat(
                        Stream.of(Key.first(share.logged().fill().collection())),
                        share.source().splitPoints(share.inSource(range), pieceBytes).stream()
                                .map(share::inFilled)))
                .filter(point -> point.compareTo(range.from()) > 0);
        return Stream.concat(reader.splitPoints(runs.in(range), range, pieceBytes).stream(), ofSources)
                .sorted()
                .distinct()
                .toList();
    }

    private Stream<Fills.Share> shares(KeyRange range) {
        return catalog.get().fills().in(range).stream();
    }

    private Cursor<Version> versions(KeyRange range) {
        return catalog.get().fills().mergedInto(existing(() -> reader.scan(runs.in(range), range)), range);
    }

    private Cursor<Version> versions(List<Key> sortedKeys) {
        return catalog.get()
                .fills()
                .mergedInto(existing(() -> reader.lookup(runs.around(sortedKeys), sortedKeys)), sortedKeys);
    }

    /** Left to pass, such a document would be taken for an orphan, or be given a new id by the server. */
    private Folded checked(Folded document) {
        Key key = document.key();
        Field id = RawDocument.of(document.bytes()).find(ID);
        if ((id != null && key.hasId(SortKey.of(id))) || key.collection().equals(Key.CATALOG)) {
            return document;
        }
        String problem = id == null ? "the store has lost its _id" : "its _id is not the one that it is stored under";
        throw fold.unfoldable(key, problem);
    }

    private String describe(UUID collection) {
        return collection.equals(Key.CATALOG)
                ? "the catalog"
                : collection(collection).map(CatalogEntry::namespace).orElse("collection " + collection);
    }

    /** Leaves out the versions of collections that were dropped, which may well have no base. */
    private Cursor<Version> existing(Supplier<Cursor<Version>> versions) {
        Catalog known = catalog.get();
        return versions.get()
                .filter(version -> {
                    UUID collection = version.key().collection();
                    if (!known.entries().containsKey(collection)) {
                        return collection.equals(Key.CATALOG);
                    }
                    ClusterTime dropped = known.lastDrops().isEmpty()
                            ? null
                            : known.lastDrops().get(Key.ofCatalogEntry(collection));
                    return dropped == null || version.time().isAfter(dropped);
                })
                .map(repair::apply);
    }

    private Catalog readCatalog() {
        Map<UUID, CatalogEntry> entries = new LinkedHashMap<>();
        Map<Key, ClusterTime> lastDrops = new HashMap<>();
        Map<Key, Fill.Logged> fills = new LinkedHashMap<>();
        KeyRange range = KeyRange.of(Key.CATALOG);
        Cursor<Version> versions = reader.scan(runs.in(range), range).map(version -> {
            if (version.kind() == Version.Kind.DELETE && !version.time().isAfter(time())) {
                lastDrops.put(version.key(), version.time());
                fills.remove(version.key());
            } else if (version.time().isAfter(fold.from()) && !version.time().isAfter(time())) {
                Fill.Logged.of(version).ifPresent(fill -> {
                    lastDrops.put(version.key(), version.time());
                    fills.put(version.key(), fill);
                });
            }
            return version;
        });
        try (Cursor<CatalogEntry> folded =
                fold.documents(versions).map(entry -> CatalogEntry.fromBytes(entry.bytes()))) {
            folded.forEachRemaining(entry -> entries.put(entry.uuid(), entry));
        }
        Set<Key> existing = entries.values().stream().map(CatalogEntry::key).collect(Collectors.toSet());
        lastDrops.keySet().retainAll(existing);
        fills.keySet().retainAll(existing);
        return new Catalog(entries, lastDrops, new Fills(fills.values(), origins, reader));
    }
}
