package cutline.diff;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.PeekingIterator;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.diff.GroupLog.CatalogChange;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunRef;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The writes to one collection over a span, by {@code _id} across its shards. Only what the owning shard held counts, never
 * how a change was logged. So a migration is no write, and a document that changes shards with its shard key has one.
 *
 * <p>Writes come by key, then oldest first. A key's first {@code before} is the document at the span's start, and its last
 * {@code after} the document at the end. Threads may share this, and each cursor keeps to a small share of the memory.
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

    private final ClusterLog log;
    private final Span span;
    private final ClusterAt start;
    private final CollectionAt collection;
    private final Owners owners;
    private final List<String> shards;

    /** For each of {@link #shards}, when it dropped its part. No delete is logged for the documents. */
    private final List<List<ClusterTime>> drops;

    DocumentWrites(ClusterLog log, Span span, ClusterAt start, CollectionAt collection, Owners owners) {
        this.log = log;
        this.span = span;
        this.start = start;
        this.collection = collection;
        this.owners = owners;
        this.shards = List.copyOf(owners.shards());
        this.drops = shards.stream().map(this::dropsOn).toList();
    }

    /** As it was at the span's start. */
    public CollectionAt collection() {
        return collection;
    }

    /** The cluster at the span's start. */
    public ClusterAt start() {
        return start;
    }

    /** Its start is excluded. */
    public Span span() {
        return span;
    }

    /** Those that owned any of it at any time in the span. */
    public List<String> shards() {
        return shards;
    }

    public KeyRange range() {
        return KeyRange.of(collection.uuid());
    }

    /** Cuts {@code range} into pieces of a few MB of log, in order. A later view of the store may cut elsewhere. */
    public List<KeyRange> pieces(KeyRange range) {
        List<RunRef> runs = runs(range);
        long bytes = Math.clamp(RunRef.overlap(runs) * PIECE_BYTES_A_RUN, LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        return range.cutAt(log.reader().splitPoints(runs, range, bytes));
    }

    /** The same, in pieces of about {@code loggedBytes}. */
    public List<KeyRange> pieces(KeyRange range, long loggedBytes) {
        return range.cutAt(log.reader().splitPoints(runs(range), range, loggedBytes));
    }

    /** About how much of {@code range} is in the runs that hold a shard's log of the span. */
    public long loggedBytes(String shard, KeyRange range) {
        return log.reader().estimateBytes(log.group(shard).runs(range), range);
    }

    /** Whether reading {@code range} may meet {@link LargeDocuments}. */
    public boolean hasLargeDocuments(KeyRange range) {
        return LargeDocuments.areIn(runs(range))
                || shards.stream().anyMatch(shard -> start.group(shard).hasLargeDocuments(range));
    }

    /** Every write to the documents in {@code range}. */
    public Cursor<Write> read(KeyRange range) {
        return read(range, span.to());
    }

    /** Every write, also after {@code loggedBy}, to the documents in {@code range} that any shard's log names up to then. */
    public Cursor<Write> read(KeyRange range, ClusterTime loggedBy) {
        return Cursor.concat(
                pieces(range),
                piece -> read(
                        group -> group.versions(piece),
                        version -> !version.time().isAfter(loggedBy)));
    }

    /**
     * Every write to the documents in {@code range} that were inserted or replaced, or had an update of one of these top-level
     * {@code fields}. The others need not be looked up, which is most of the work.
     */
    public Cursor<Write> readTouching(KeyRange range, Set<String> fields) {
        return Cursor.concat(
                pieces(range), piece -> read(group -> group.versions(piece), version -> mayWrite(version, fields)));
    }

    /** Every write to these documents. */
    public Cursor<Write> read(List<Key> sortedKeys) {
        return read(group -> group.versions(sortedKeys), _ -> true);
    }

    /**
     * Sorts every shard's logged versions together with the copies that they start from. Reading 48 shards as one stream
     * would instead hold 96 sets of buffers.
     */
    private Cursor<Write> read(Function<GroupLog, Cursor<Version>> logged, Predicate<Version> choosesDocument) {
        try (Sorter versions = new Sorter(SORT_BYTES);
                Sorter holders = new Sorter(SORT_BYTES / 2)) {
            Parallel.forEach(SHARDS_AT_ONCE, shards, shard -> {
                try (Cursor<Version> own = logged.apply(log.group(shard))) {
                    collect(
                            shard,
                            Iterators.peekingIterator(own.filter(this::isInSpan)),
                            choosesDocument,
                            versions,
                            holders);
                }
            });
            try (Cursor<Version> sorted = holders.sorted()) {
                addCopies(Iterators.peekingIterator(sorted), versions);
            }
            Fold fold = new Fold(span.from(), span.to(), _ -> collection.namespace());
            return new OwnerReplay(versions.sorted(), shards, drops, owners, fold);
        }
    }

    /** {@code holders} gets a mark for each document, with the shard's number as its ordinal. */
    private void collect(
            String shard,
            PeekingIterator<Version> own,
            Predicate<Version> choosesDocument,
            Sorter versions,
            Sorter holders) {
        int number = shards.indexOf(shard);
        while (own.hasNext()) {
            Key key = own.peek().key();
            boolean chosen = false;
            while (own.hasNext() && own.peek().key().equals(key)) {
                Version version = own.next();
                chosen = chosen || choosesDocument.test(version);
                add(versions, OwnerReplay.onShard(version, number));
            }
            add(holders, new Version(key, chosen ? CHOSEN : NOT_CHOSEN, number, Kind.DELETE, NO_BODY));
        }
    }

    private boolean isInSpan(Version version) {
        return version.time().isAfter(span.from()) && !version.time().isAfter(span.to());
    }

    private static boolean mayWrite(Version version, Set<String> fields) {
        if (version.kind() != Kind.DIFF) {
            return version.kind() != Kind.DELETE;
        }
        return Iterables.any(
                RawDocument.of(version.body()),
                section -> section.name().startsWith("s")
                        ? fields.contains(section.name().substring(1))
                        : Iterables.any(section.document(), field -> fields.contains(field.name())));
    }

    /** A range can take a document through several shards whose logs of the span do not name it, so those are asked too. */
    private void addCopies(PeekingIterator<Version> marks, Sorter versions) {
        while (marks.hasNext()) {
            ListMultimap<String, Key> wanted = ArrayListMultimap.create();
            for (long bytes = 0; marks.hasNext() && bytes < LOOKUP_BYTES; ) {
                Version first = marks.peek();
                Set<String> holders = new HashSet<>();
                while (marks.hasNext() && marks.peek().key().equals(first.key())) {
                    String shard = shards.get((int) marks.next().ordinal());
                    holders.addAll(owners.connectedTo(shard));
                }
                if (first.time().equals(CHOSEN)) {
                    add(versions, OwnerReplay.opening(first.key()));
                    holders.forEach(shard -> wanted.put(shard, first.key()));
                    bytes += first.key().bytes().length + KEY_OVERHEAD_BYTES;
                }
            }
            Parallel.forEach(SHARDS_AT_ONCE, wanted.keySet(), shard -> addCopies(shard, wanted.get(shard), versions));
        }
    }

    private void addCopies(String shard, List<Key> sortedKeys, Sorter versions) {
        int number = shards.indexOf(shard);
        try (Cursor<Folded> copies = start.group(shard).lookup(sortedKeys)) {
            copies.forEachRemaining(copy -> add(
                    versions,
                    OwnerReplay.onShard(new Version(copy.key(), span.from(), 0, Kind.IMAGE, copy.bytes()), number)));
        }
    }

    private static void add(Sorter shared, Version version) {
        synchronized (shared) {
            shared.add(version);
        }
    }

    private List<RunRef> runs(KeyRange range) {
        return Parallel.map(
                        ClusterLog.GROUPS_AT_ONCE,
                        shards,
                        shard -> log.group(shard).runs(range))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<ClusterTime> dropsOn(String shard) {
        return log.group(shard).catalogChanges().stream()
                .filter(change -> change.after() == null
                        && change.sides().anyMatch(entry -> entry.uuid().equals(collection.uuid())))
                .map(CatalogChange::time)
                .toList();
    }
}
