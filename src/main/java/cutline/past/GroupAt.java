package cutline.past;

import com.google.common.base.Suppliers;
import cutline.archive.Fill;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.fold.Corrections;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.fold.FoldedDocuments;
import cutline.fold.LargeValidators;
import cutline.fold.Position;
import cutline.fold.Unfoldable;
import cutline.run.Cursor;
import cutline.run.Cutting;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.LentVersions;
import cutline.run.MergedVersions;
import cutline.run.Portions;
import cutline.run.RunPiece;
import cutline.run.RunPieces;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.SourceRuns;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one group held at one time, from the store alone. Orphans are included: who owned a document is a question for
 * the whole cluster. Any number of threads may share it.
 */
public final class GroupAt {
    private final RunReader reader;
    private final RunSet runs;
    private final Fold fold;
    private final IdRepair repair;
    private final ClusterTime heldSince;
    private final Sources sources;
    private final Supplier<Catalog> catalog;
    private final @Nullable FillSums fillSums;
    private final Supplier<Set<UUID>> capped = Suppliers.memoize(() -> catalog().stream()
            .filter(CatalogEntry::isCapped)
            .map(CatalogEntry::uuid)
            .collect(Collectors.toSet()));

    /**
     * @param lastDrops a collection can leave a shard and come back under the same UUID, without its old documents; a fill
     *     replaces them too
     */
    private record Catalog(
            Map<UUID, CatalogEntry> entries, Map<Key, ClusterTime> lastDrops, Fills fills, List<UUID> lost) {}

    /** A document as it was before its delete at {@code time}. */
    record Deleted(RawDocument document, ClusterTime time) {}

    public GroupAt(ObjectStore store, Sources sources) {
        this(new RunReader(store), sources);
    }

    public GroupAt(RunReader reader, Sources sources) {
        this(reader, sources, null);
    }

    /** @param fillSums gets each document that is read from the source of a fill */
    public GroupAt(RunReader reader, Sources sources, @Nullable FillSums fillSums) {
        this(reader, sources, ClusterTime.MAX, null, fillSums);
    }

    private GroupAt(
            RunReader reader,
            Sources sources,
            ClusterTime heldSince,
            @Nullable Supplier<Catalog> catalog,
            @Nullable FillSums fillSums) {
        this.fillSums = fillSums;
        this.sources = sources;
        this.heldSince = heldSince;
        this.reader = reader;
        this.runs = sources.runs();
        this.fold = new Fold(sources.from(), sources.time(), this::describe);
        this.repair = new IdRepair(reader, sources);
        this.catalog = catalog == null ? Suppliers.memoize(this::readCatalog) : catalog;
    }

    /** As if no collection had been dropped or renamed after {@code since}. The base must be no later than that. */
    static GroupAt holding(RunReader reader, Sources sources, ClusterTime since) {
        return new GroupAt(reader, sources, since, null, null);
    }

    /** For an {@code earlier} state on the same base, if the catalog has not changed since. */
    GroupAt withCatalogOf(GroupAt earlier) {
        return new GroupAt(reader, sources, heldSince, earlier.catalog, null);
    }

    /** The time after which it reads the log. */
    public ClusterTime loggedAfter() {
        return fold.from();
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

    /** The collections whose {@link #fills} this store alone cannot give. */
    public Set<UUID> filledFromOtherStores() {
        return fills().stream()
                .map(Fill.Logged::fill)
                .filter(fill -> fill.from() != null)
                .map(Fill::collection)
                .collect(Collectors.toSet());
    }

    /** Throws {@link cutline.base.Refused} if the source of {@code fill} is an excluded collection. */
    public void requireSourceOf(Fill fill) {
        catalog.get().fills().in(KeyRange.of(fill.collection()));
    }

    /** In key order. A range that covers {@link Key#CATALOG} yields the catalog's entries as documents too. */
    public Cursor<Folded> documents(KeyRange range) {
        return copies(read(range));
    }

    /** Whether the key is that of a document of a capped collection. */
    public boolean isCapped(Key key) {
        Set<UUID> collections = capped.get();
        return !collections.isEmpty() && collections.contains(key.collection());
    }

    /** Whether the log has an update of one of its documents, or a change of its definition, after {@code since}. */
    boolean isEditedAfter(UUID collection, ClusterTime since) {
        List<Key> entry = List.of(Key.ofCatalogEntry(collection));
        KeyRange range = KeyRange.of(collection);
        Predicate<Version> edits = version -> version.kind() != Version.Kind.IMAGE
                && version.kind() != Version.Kind.DELETE
                && version.time().isAfter(since)
                && !version.time().isAfter(time());
        try (Cursor<Version> ofDefinition =
                        reader.read(runs.around(entry), entry).toCursor().filter(edits);
                Cursor<Version> ofDocuments = reader.scan(runs.in(range), range).filter(edits)) {
            return ofDefinition.hasNext() || ofDocuments.hasNext();
        }
    }

    /** The documents that were deleted after {@code since}, before anything else was written to their collection. */
    Set<Key> deletedFirstAfter(UUID collection, ClusterTime since) {
        KeyRange range = KeyRange.of(collection);
        List<RunRef> later = runs.in(range).stream()
                .filter(run -> run.newest().isAfter(since))
                .toList();
        Supplier<Cursor<Version>> logged = () -> reader.scan(later, range)
                .filter(version ->
                        version.kind() != Version.Kind.IMAGE && version.time().isAfter(since));
        ClusterTime end = time().next();
        try (Cursor<Version> writes = logged.get().filter(version -> version.kind() != Version.Kind.DELETE)) {
            while (writes.hasNext()) {
                end = end.min(writes.next().time());
            }
        }
        ClusterTime nextWrite = end;
        return Set.copyOf(logged.get()
                .filter(version -> version.time().isBefore(nextWrite))
                .map(Version::key)
                .toList());
    }

    /** The deletes after {@code since}, in key order. */
    Cursor<Deleted> deletedAfter(UUID collection, ClusterTime since) {
        Cursor<Fold.State> states = read(KeyRange.of(collection)).states();
        return Cursor.until(() -> nextDeleted(states, since), states::close);
    }

    private static @Nullable Deleted nextDeleted(Cursor<Fold.State> states, ClusterTime since) {
        Key key = null;
        byte[] before = null;
        while (states.hasNext()) {
            Fold.State state = states.next();
            Version cause = state.cause();
            if (state.document() == null
                    && before != null
                    && cause.key().equals(key)
                    && cause.time().isAfter(since)) {
                return new Deleted(RawDocument.of(before), cause.time());
            }
            key = cause.key();
            before = state.document();
        }
        return null;
    }

    /** The base's collections, and each change of the catalog since. */
    List<Sighting> sightings() {
        List<Sighting> seen = new ArrayList<>();
        KeyRange range = KeyRange.of(Key.CATALOG);
        try (Cursor<Fold.State> states = fold.states(reader.scan(runs.in(range), range))) {
            states.forEachRemaining(state -> {
                Version cause = state.cause();
                byte[] entry = state.document();
                if (entry != null) {
                    Sighting.Event event =
                            cause.kind() == Version.Kind.INSERT ? Sighting.Event.CREATED : Sighting.Event.SEEN;
                    seen.add(new Sighting(cause.time(), CatalogEntry.fromBytes(entry), event));
                } else if (!seen.isEmpty() && seen.getLast().entry().key().equals(cause.key())) {
                    seen.add(new Sighting(cause.time(), seen.getLast().entry(), Sighting.Event.DROPPED));
                }
            });
        }
        return seen;
    }

    /** For a base that has to be written. A document that cannot be folded is left blank, which its readers refuse in turn. */
    public Cursor<Folded> documentsOrBlanks(KeyRange range) {
        FoldedDocuments documents = read(range);
        return Cursor.until(() -> nextOrBlank(documents), documents::close);
    }

    private static @Nullable Folded nextOrBlank(FoldedDocuments documents) {
        try {
            return documents.nextChecked() ? documents.copy() : null;
        } catch (Unfoldable unfoldable) {
            Key key = unfoldable.key();
            // The fold can go on after a document of its own, but not after one of a fill's source.
            if (key.collection().equals(Key.CATALOG) || !key.equals(documents.key())) {
                throw unfoldable;
            }
            return blank(key);
        }
    }

    /** A document that every reader refuses. */
    public static Folded blank(Key key) {
        return new Folded(key, IdRepair.WITHOUT_ID, Position.NONE);
    }

    /** Those of {@code sortedKeys} that existed. */
    public Cursor<Folded> lookup(List<Key> sortedKeys) {
        return copies(read(sortedKeys));
    }

    /** The first part of a {@link #lookup}, which needs no catalog and is remembered. */
    List<RunRef> runsAround(List<Key> sortedKeys) {
        return runs.around(sortedKeys);
    }

    /** The states that the documents went through since the base, in collections that still existed. */
    public Cursor<Fold.State> states(List<Key> sortedKeys) {
        return read(sortedKeys).states();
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

    /** The runs that hold {@code range}, which lies in one collection: its own, and then those of its fills' sources. */
    List<SourceRuns> runsBySource(KeyRange range) {
        SourceRuns own = new SourceRuns(reader, runs.in(range), range.from().collection());
        return Stream.concat(Stream.of(own), sourceRuns(range).stream()).toList();
    }

    /** From {@code key} on in its collection, about {@code bytes} of versions, whether or not their documents are dead. */
    public KeyRange narrowRange(Key key, long bytes) {
        KeyRange rest = new KeyRange(key, KeyRange.of(key.collection()).to());
        return runsBySource(rest).stream()
                .map(each -> each.reader()
                        .narrowRange(each.runs(), key.in(each.collection()), bytes)
                        .in(key.collection()))
                .min(Comparator.<KeyRange, @Nullable Key>comparing(
                        KeyRange::to, Comparator.nullsLast(Comparator.naturalOrder())))
                .orElse(rest);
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

    /** Cuts a collection into large portions, with few requests or none. The same sources give the same portions. */
    public List<Portions.Portion> portions(UUID collection, long usualBytes) {
        KeyRange whole = KeyRange.of(collection);
        return Portions.of(collection, runsBySource(whole), estimateBytes(whole), usualBytes);
    }

    /** Cuts ranges that each lie in one collection into pieces that share their requests, for {@link #documents(RunPiece)}. */
    public RunPieces pieces(List<KeyRange> sortedRanges, Cutting cutting, Budget budget) {
        List<RunRef> own = sortedRanges.isEmpty()
                ? List.of()
                : runs.in(new KeyRange(
                        sortedRanges.getFirst().from(), sortedRanges.getLast().to()));
        Map<KeyRange, List<SourceRuns>> sources = sortedRanges.stream()
                .filter(range -> !sharesOfCollection(range).isEmpty())
                .collect(Collectors.toMap(range -> range, this::sourceRuns));
        return reader.pieces(own, sortedRanges, sources, cutting, budget);
    }

    /** A source may itself have been filled. Its own sources then follow it. */
    private List<SourceRuns> sourceRuns(KeyRange range) {
        List<SourceRuns> all = new ArrayList<>();
        for (Fills.Share share : sharesOfCollection(range)) {
            KeyRange inSource = share.inSource(range);
            all.add(new SourceRuns(
                    share.source().reader,
                    share.source().runs.in(inSource),
                    inSource.from().collection()));
            all.addAll(share.source().sourceRuns(inSource));
        }
        return all;
    }

    private List<Fills.Share> sharesOfCollection(KeyRange range) {
        return catalog.get().fills().of(range.from().collection());
    }

    public Cursor<Folded> documents(RunPiece piece) {
        return copies(read(piece));
    }

    FoldedDocuments read(RunPiece piece) {
        return read(piece.range(), piece.versions().get(), piece.ofSources().iterator());
    }

    /** @param ofSources in the order of {@link #sourceRuns} */
    private FoldedDocuments read(KeyRange range, MergedVersions own, Iterator<Supplier<MergedVersions>> ofSources) {
        refuseLost(lost -> range.within(lost).isPresent());
        List<LentVersions> images = new ArrayList<>();
        List<Cursor<Version>> ordered = new ArrayList<>();
        for (Fills.Share share : sharesOfCollection(range)) {
            FoldedDocuments taken =
                    share.source().read(share.inSource(range), ofSources.next().get(), ofSources);
            if (share.orderCounts()) {
                ordered.add(share.images(copies(taken)));
            } else {
                images.add(share.images(taken));
            }
        }
        return images.isEmpty()
                ? readWith(own, ordered)
                : fold.read(MergedVersions.of(corrected(own), images), Corrections.NONE);
    }

    FoldedDocuments read(KeyRange range) {
        refuseLost(lost -> range.within(lost).isPresent());
        List<Cursor<Version>> images = catalog.get().fills().imagesIn(range);
        return readWith(reader.read(runs.in(range), range), images);
    }

    private FoldedDocuments read(List<Key> sortedKeys) {
        refuseLost(lost -> sortedKeys.stream().anyMatch(lost::contains));
        List<Cursor<Version>> images = catalog.get().fills().imagesOf(sortedKeys);
        return readWith(reader.read(runs.around(sortedKeys), sortedKeys), images);
    }

    /** Such a collection would read as empty. */
    private void refuseLost(Predicate<KeyRange> isRead) {
        for (UUID collection : catalog.get().lost()) {
            if (isRead.test(KeyRange.of(collection))) {
                throw fold.lost(collection);
            }
        }
    }

    private FoldedDocuments readWith(MergedVersions own, List<Cursor<Version>> images) {
        return images.isEmpty()
                ? fold.read(own, corrections())
                : fold.read(
                        MergedVersions.of(Stream.concat(Stream.of(corrected(own)), images.stream())
                                .toList()),
                        Corrections.NONE);
    }

    /** The corrections are for the group's own versions alone, so they are made before the images of fills join them. */
    private Cursor<Version> corrected(MergedVersions own) {
        Corrections known = corrections();
        return own.toCursor()
                .filter(version -> known.startOf(version.key().collection())
                        .filter(start -> !version.time().isBefore(start))
                        .isPresent())
                .map(repair::apply);
    }

    private static Cursor<Folded> copies(FoldedDocuments documents) {
        return Cursor.until(() -> documents.nextChecked() ? documents.copy() : null, documents::close);
    }

    private String describe(UUID collection) {
        return collection.equals(Key.CATALOG)
                ? "the catalog"
                : collection(collection).map(CatalogEntry::namespace).orElse("collection " + collection);
    }

    private Corrections corrections() {
        Catalog known = catalog.get();
        return new Corrections() {
            @Override
            public Optional<ClusterTime> startOf(UUID collection) {
                CatalogEntry entry = known.entries().get(collection);
                if (entry == null ? !collection.equals(Key.CATALOG) : entry.isExcluded()) {
                    return Optional.empty();
                }
                ClusterTime dropped = known.lastDrops().get(Key.ofCatalogEntry(collection));
                return Optional.of(dropped == null ? ClusterTime.MIN : dropped.next());
            }

            @Override
            public byte[] mended(Version image) {
                return repair.apply(image).body();
            }
        };
    }

    private CatalogEntry entryOf(Folded stored) {
        if (Arrays.equals(stored.bytes(), IdRepair.WITHOUT_ID)) {
            throw fold.lost(Key.CATALOG);
        }
        return CatalogEntry.fromBytes(stored.bytes());
    }

    private Catalog readCatalog() {
        Map<UUID, CatalogEntry> entries = new LinkedHashMap<>();
        Map<Key, ClusterTime> lastDrops = new HashMap<>();
        Map<Key, Fill.Logged> fills = new LinkedHashMap<>();
        KeyRange range = KeyRange.of(Key.CATALOG);
        Map<Key, ClusterTime> heldDrops = new HashMap<>();
        Cursor<Version> versions = reader.scan(runs.in(range), range).filter(version -> {
            if (version.time().isAfter(time())) {
                return false;
            }
            boolean isDrop = version.kind() == Version.Kind.DELETE;
            if (version.time().isAfter(heldSince) && (isDrop || CatalogEdit.isRename(version))) {
                if (isDrop) {
                    heldDrops.put(version.key(), version.time());
                }
                return false;
            }
            if (version.kind() != Version.Kind.DDL && heldDrops.containsKey(version.key())) {
                // It came back, and so without its old documents.
                lastDrops.put(version.key(), heldDrops.get(version.key()));
                fills.remove(version.key());
            } else if (isDrop) {
                lastDrops.put(version.key(), version.time());
                fills.remove(version.key());
            } else if (version.time().isAfter(fold.from())) {
                Fill.Logged.of(version).ifPresent(fill -> {
                    lastDrops.put(version.key(), version.time());
                    fills.put(version.key(), fill);
                });
            }
            return true;
        });
        try (Cursor<CatalogEntry> folded = fold.documents(versions).map(this::entryOf)) {
            folded.forEachRemaining(entry -> {
                entries.put(entry.uuid(), entry);
                LargeValidators.requireRoom();
            });
        }
        Set<Key> existing = entries.values().stream().map(CatalogEntry::key).collect(Collectors.toSet());
        lastDrops.keySet().retainAll(existing);
        fills.keySet().retainAll(existing);
        entries.values().stream().filter(CatalogEntry::isExcluded).forEach(entry -> fills.remove(entry.key()));
        return new Catalog(
                entries,
                lastDrops,
                new Fills(fills.values(), sources.origins(), reader, fillSums),
                entries.values().stream()
                        .filter(CatalogEntry::isLost)
                        .map(CatalogEntry::uuid)
                        .toList());
    }
}
