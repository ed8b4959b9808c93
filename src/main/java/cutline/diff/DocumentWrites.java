package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.PeekingIterator;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.diff.Stretch.Holder;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.oplog.LoggedTransaction;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Seams.Doubt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The writes to one collection over a span, by {@code _id} across its shards. Only what the owning shard held counts, never
 * how a change was logged. So a migration is no write, and a document that changes shards with its shard key has one.
 * Nor is it a write when a reshard or {@code movePrimary} copies the collection to a new UUID: keys keep one UUID throughout.
 *
 * <p>Writes come by key, then oldest first. A {@linkplain Write#document document}'s first {@code before} is its state at the span's start, and its last
 * {@code after} that at the end. Threads may share this, and each cursor keeps to a small share of the memory.
 */
public final class DocumentWrites {
    /** A small diff brings its whole document into the sort, so pieces are small. */
    private static final long LEAST_PIECE_BYTES = 1 << 20;

    private static final long MOST_PIECE_BYTES = 32 << 20;

    /** But a piece reads a whole block of each run that it overlaps, however little it needs of it. */
    private static final long PIECE_BYTES_A_RUN = 64 << 10;

    private static final long SORT_BYTES = Budget.shareOfProcess(32);
    private static final int SHARDS_AT_ONCE = Math.clamp(Budget.ofProcess().memoryBytes() >> 27, 2, 8);
    private static final int LOOKUP_BYTES = 4 << 20;
    private static final int KEY_OVERHEAD_BYTES = 100;
    private static final byte[] NO_BODY = {};

    /** The times of marks, so that a shard which chooses a document sorts before those that do not. */
    private static final ClusterTime CHOSEN = ClusterTime.MIN;

    private static final ClusterTime NOT_CHOSEN = CHOSEN.next();

    private final List<Stretch> stretches;
    private final List<Holder> holders;
    private final UUID keyedAs;
    private final Span span;
    private final RunReader reader;
    private final Supplier<Optional<DocumentWrites>> longest = Suppliers.memoize(this::findLongest);

    /** Each of {@code stretches} is a copy of the one before. Keys have the first one's UUID. */
    DocumentWrites(List<Stretch> stretches) {
        this(
                stretches,
                stretches.stream()
                        .flatMap(stretch -> stretch.holders().stream())
                        .toList(),
                stretches.getFirst().uuid());
    }

    private DocumentWrites(List<Stretch> stretches, List<Holder> holders, UUID keyedAs) {
        this.stretches = stretches;
        this.holders = holders;
        this.keyedAs = keyedAs;
        this.span = new Span(
                stretches.getFirst().span().from(), stretches.getLast().span().to());
        this.reader = stretches.getFirst().log().reader();
    }

    /** The same, but every key that it takes or gives has {@code uuid}. */
    public DocumentWrites keyedAs(UUID uuid) {
        return new DocumentWrites(stretches, holders, uuid);
    }

    /** The same from as early as the log can be trusted. Empty if that is no earlier. */
    public Optional<DocumentWrites> longest() {
        return longest.get();
    }

    private Optional<DocumentWrites> findLongest() {
        String db = collection().db();
        String name = collection().visibleName();
        String namespace = db + "." + name;
        ArchiveView view = stretches.getFirst().log().offered().about(List.of(namespace));
        for (Span stored : view.window().spans()) {
            try {
                ClusterTime start = stored.from().min(span.from());
                ClusterTime trusted = CollectionHistory.obstacle(view, reader, namespace, new Span(start, span.to()))
                        .map(Doubt::time)
                        .orElse(start);
                if (trusted.isBefore(span.from())) {
                    return Optional.of(CollectionHistory.read(view, reader, db, name, new Span(trusted, span.to()))
                            .sinceLastReplacement()
                            .requireOneCollection()
                            .keyedAs(keyedAs));
                }
            } catch (Refused unreadable) {
                // A later start may be past the gap.
            }
        }
        return Optional.empty();
    }

    /** {@code read}, with one write wherever Cutline gave a document back a shard key from before the span. */
    public Cursor<Write> withReturnedShardKeys(Cursor<Write> read) {
        return canShareIds() ? new ReturnedShardKeys(read, longest) : read;
    }

    /** As it was at the span's start. */
    public CollectionAt collection() {
        return stretches.getFirst().collection();
    }

    /** Those that it had in the span, oldest first. */
    public List<UUID> uuids() {
        return stretches.stream().map(Stretch::uuid).toList();
    }

    /** The cluster at the span's start. */
    public ClusterAt start() {
        return stretches.getFirst().start();
    }

    /** Its start is excluded. */
    public Span span() {
        return span;
    }

    /** Those that owned any of it at any time in the span. */
    public List<String> shards() {
        return holders.stream().map(Holder::shard).distinct().toList();
    }

    /** Owners that the view leaves out. Unless there are none, the writes are wrong. */
    public List<String> unloggedOwners() {
        return stretches.stream().flatMap(Stretch::unloggedOwners).distinct().toList();
    }

    /** Whether its shard key ever let two shards hold one id. */
    public boolean canShareIds() {
        return stretches.stream().anyMatch(stretch -> stretch.owners().canShareIds());
    }

    /** Where {@code document} belongs at the span's end. */
    public String shardAtEnd(byte[] document) {
        return stretches.getLast().owners().shardOf(document, span.to());
    }

    /** Equal for two documents that could not both have one id then. */
    public Object shardKeyAtEnd(byte[] document) {
        return stretches.getLast().owners().shardKeyOf(document, span.to());
    }

    public KeyRange range() {
        return KeyRange.of(keyedAs);
    }

    /** {@code logged}, with its keys of this collection as they are in the writes. */
    public LoggedTransaction withOwnKeys(LoggedTransaction logged) {
        Predicate<Key> isOwn = key -> stretches.stream()
                .anyMatch(stretch -> stretch.uuid().equals(key.collection()) && stretch.covers(logged.time()));
        return new LoggedTransaction(
                logged.time(),
                logged.id(),
                logged.operation(),
                logged.keys().stream()
                        .map(key -> isOwn.test(key) ? key.in(keyedAs) : key)
                        .toList());
    }

    public OnShard withOwnKeys(OnShard part) {
        return new OnShard(part.shard(), withOwnKeys(part.logged()));
    }

    /** Cuts {@code range} into pieces of a few MB of log, in order. A later view of the store may cut elsewhere. */
    public List<KeyRange> pieces(KeyRange range) {
        long bytes = Math.clamp(RunRef.overlap(runs(range)) * PIECE_BYTES_A_RUN, LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        return pieces(range, bytes);
    }

    /** The same, in pieces of about {@code loggedBytes}. */
    public List<KeyRange> pieces(KeyRange range, long loggedBytes) {
        return range.cutAt(stretches.stream()
                .flatMap(stretch ->
                        reader.splitPoints(runs(stretch, range), range.in(stretch.uuid()), loggedBytes).stream())
                .map(point -> point.in(keyedAs))
                .distinct()
                .sorted()
                .toList());
    }

    /** About how much of {@code range} is in the runs that hold a shard's log of the span. */
    public long loggedBytes(String shard, KeyRange range) {
        return holders.stream()
                .filter(holder -> holder.shard().equals(shard))
                .mapToLong(holder -> reader.estimateBytes(runs(holder, range), range.in(holder.uuid())))
                .sum();
    }

    /** Whether reading {@code range} may meet {@link LargeDocuments}. */
    public boolean hasLargeDocuments(KeyRange range) {
        return LargeDocuments.areIn(runs(range))
                || holders.stream().anyMatch(holder -> holder.start().hasLargeDocuments(range.in(holder.uuid())));
    }

    /** Visits what the shards logged, be it a write or not, in no order and from several threads. */
    public void visitLogged(Consumer<Version> visitor) {
        Parallel.forEach(SHARDS_AT_ONCE, holders, holder -> {
            try (Cursor<Version> versions = versions(holder, range())) {
                versions.forEachRemaining(visitor);
            }
        });
    }

    /** Every write to the documents in {@code range}. */
    public Cursor<Write> read(KeyRange range) {
        return read(range, span.to());
    }

    /** Every write, also after {@code loggedBy}, to the documents in {@code range} that any shard's log names up to then. */
    public Cursor<Write> read(KeyRange range, ClusterTime loggedBy) {
        return read(range, version -> !version.time().isAfter(loggedBy));
    }

    /** Every write to the documents in {@code range} of which any shard logged one of the {@link Candidates}. */
    public Cursor<Write> read(KeyRange range, Predicate<Version> candidates) {
        return Cursor.concat(pieces(range), piece -> read(holder -> versions(holder, piece), candidates));
    }

    /** Every write to these documents. */
    public Cursor<Write> read(List<Key> sortedKeys) {
        return read(holder -> own(holder, holder.log().versions(keysOf(holder, sortedKeys))), _ -> true);
    }

    /**
     * Sorts every shard's logged versions together with the copies that they start from. Reading 48 shards as one stream
     * would instead hold 96 sets of buffers.
     */
    private Cursor<Write> read(Function<Holder, Cursor<Version>> logged, Predicate<Version> choosesDocument) {
        try (Sorter versions = new Sorter(SORT_BYTES);
                Sorter marks = new Sorter(SORT_BYTES / 2)) {
            Parallel.forEach(
                    SHARDS_AT_ONCE, IntStream.range(0, holders.size()).boxed().toList(), number -> {
                        try (Cursor<Version> own = logged.apply(holders.get(number))) {
                            collect(number, Iterators.peekingIterator(own), choosesDocument, versions, marks);
                        }
                    });
            try (Cursor<Version> sorted = marks.sorted()) {
                addCopies(Iterators.peekingIterator(sorted), versions);
            }
            Fold fold = new Fold(span.from(), span.to(), _ -> collection().namespace());
            boolean hasMoves =
                    stretches.size() > 1 || stretches.getFirst().owners().hasMoves();
            return new OwnerReplay(versions.sorted(), holders, hasMoves, fold);
        }
    }

    /** {@code marks} gets one for each document, with the holder's number as its ordinal. */
    private void collect(
            int number,
            PeekingIterator<Version> own,
            Predicate<Version> choosesDocument,
            Sorter versions,
            Sorter marks) {
        while (own.hasNext()) {
            Key key = own.peek().key();
            boolean chosen = false;
            while (own.hasNext() && own.peek().key().equals(key)) {
                Version version = own.next();
                chosen = chosen || choosesDocument.test(version);
                add(versions, OwnerReplay.heldBy(version, number));
            }
            add(marks, new Version(key, chosen ? CHOSEN : NOT_CHOSEN, number, Kind.DELETE, NO_BODY));
        }
    }

    private Cursor<Version> versions(Holder holder, KeyRange range) {
        return own(holder, holder.log().versions(range.in(holder.uuid())));
    }

    private Cursor<Version> own(Holder holder, Cursor<Version> logged) {
        return logged.filter(version -> holder.stretch().covers(version.time())).map(version -> version.in(keyedAs));
    }

    private static List<Key> keysOf(Holder holder, List<Key> keys) {
        return keys.stream().map(key -> key.in(holder.uuid())).toList();
    }

    /** A range can take a document through several shards whose logs of the span do not name it, so those are asked too. */
    private void addCopies(PeekingIterator<Version> marks, Sorter versions) {
        List<List<Integer>> connected = holders.stream().map(this::connectedTo).toList();
        while (marks.hasNext()) {
            ListMultimap<Integer, Key> wanted = ArrayListMultimap.create();
            for (long bytes = 0; marks.hasNext() && bytes < LOOKUP_BYTES; ) {
                Version first = marks.peek();
                Set<Integer> asked = new HashSet<>();
                while (marks.hasNext() && marks.peek().key().equals(first.key())) {
                    asked.addAll(connected.get((int) marks.next().ordinal()));
                }
                if (first.time().equals(CHOSEN)) {
                    add(versions, OwnerReplay.opening(first.key()));
                    asked.forEach(number -> wanted.put(number, first.key()));
                    bytes += first.key().bytes().length + KEY_OVERHEAD_BYTES;
                }
            }
            Parallel.forEach(
                    SHARDS_AT_ONCE, wanted.keySet(), number -> addCopies(number, wanted.get(number), versions));
        }
    }

    /** By number. A new UUID can take a document anywhere. */
    private List<Integer> connectedTo(Holder holder) {
        Set<String> shards = holder.stretch().owners().connectedTo(holder.shard());
        return IntStream.range(0, holders.size())
                .filter(number -> stretches.size() > 1
                        || shards.contains(holders.get(number).shard()))
                .boxed()
                .toList();
    }

    /** The copy under a new UUID is there just before it counts, as that of a range is. So if it differs, no write is blamed. */
    private void addCopies(int number, List<Key> sortedKeys, Sorter versions) {
        Holder holder = holders.get(number);
        ClusterTime time = span.from().max(holder.from().previous());
        try (Cursor<Folded> copies = holder.start().lookup(keysOf(holder, sortedKeys))) {
            copies.forEachRemaining(copy -> add(
                    versions,
                    OwnerReplay.heldBy(
                            new Version(copy.key().in(keyedAs), time, 0, Kind.IMAGE, copy.bytes()), number)));
        }
    }

    private static void add(Sorter shared, Version version) {
        synchronized (shared) {
            shared.add(version);
        }
    }

    private List<RunRef> runs(KeyRange range) {
        return stretches.stream()
                .flatMap(stretch -> runs(stretch, range).stream())
                .toList();
    }

    private List<RunRef> runs(Stretch stretch, KeyRange range) {
        List<Holder> own = holders.stream()
                .filter(holder -> holder.uuid().equals(stretch.uuid()))
                .toList();
        return Parallel.flatMap(ClusterLog.GROUPS_AT_ONCE, own, holder -> runs(holder, range))
                .toList();
    }

    private static List<RunRef> runs(Holder holder, KeyRange range) {
        return holder.log().runs(range.in(holder.uuid()));
    }
}
