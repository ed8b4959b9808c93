package cutline.undo;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.diff.Candidates;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.DocumentWrites;
import cutline.diff.LoggedTransactions;
import cutline.diff.LoggedTransactions.OnShard;
import cutline.diff.ShardTime;
import cutline.diff.Write;
import cutline.fold.Unfoldable;
import cutline.mongo.Cluster;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.oplog.LoggedTransaction;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.MissingObject;
import cutline.undo.write.DamagedDocument;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Finds a request's damaged documents in the store, each with what happened to it up to a horizon. The plan and the
 * workers use the same one. Making one refuses what no undo can do. Threads may share it.
 */
public final class DamageSurvey {
    /** Nothing is written until a piece is read, and a megabyte of log can name 30,000 documents. */
    private static final int PIECES = 32;

    private static final long SMALLEST_PIECE_BYTES = 256 << 10;
    private static final long LARGEST_PIECE_BYTES = 4 << 20;

    /** The share of the busiest shard's damage that the others must have to get a worker of their own. */
    private static final double NEGLIGIBLE = 0.1;

    private final UndoRequest request;
    private final ArchiveView view;
    private final RunReader reader;
    private final Supplier<ClusterLog> log;
    private final DocumentWrites writes;
    private final DamageRules rules;
    private final Supplier<Server> router;
    private final Supplier<SetMultimap<Key, ShardTime>> documentRestores =
            Suppliers.memoize(this::findDocumentRestores);

    /**
     * @param changedAFieldTwice see {@link DamageTracker#changedAFieldTwice}
     * @param inDoubt whether what seems a new document may be a deleted one, as when Cutline gave back an older shard key
     */
    record Found(DamagedDocument document, boolean changedAFieldTwice, boolean inDoubt) {
        Found(DamagedDocument document, boolean changedAFieldTwice) {
            this(document, changedAFieldTwice, false);
        }
    }

    /** For an undo that has no scope yet. {@code cluster} gives the earlier undos, and judges the filters that only a server can. */
    DamageSurvey(UndoRequest request, ArchiveView view, ClusterTime horizon, Cluster cluster) {
        this(request, SurveyBasis.of(request, view, horizon, cluster), null);
    }

    /**
     * @param request of one collection
     * @param keyedAs the UUID of its keys. Null for the {@linkplain #latestUuid latest}
     */
    DamageSurvey(UndoRequest request, SurveyBasis basis, @Nullable UUID keyedAs) {
        this.request = request;
        this.view = basis.view().about(List.of(request.namespace()));
        this.reader = basis.reader();
        this.log = basis.log();
        ClusterTime horizon = basis.horizon();
        this.router = basis.router();
        List<UndoState> undos = basis.undos();
        DocumentWrites read = widened(NewShards.requireLogged(writesAfter(request.since(), horizon)), undos);
        this.writes =
                read.keyedAs(Objects.requireNonNullElse(keyedAs, read.uuids().getLast()));
        requireUndoable(writes.collection());
        EarlierUndos earlier = among(undos, writes);
        ErasedDocuments erased = ErasedDocuments.of(view.store(), writes.collection(), request.since(), horizon);
        this.rules = new DamageRules(
                request,
                request.selection(),
                request.where() == null ? null : judge(request.where()),
                request.bad() == null ? null : judge(request.bad()),
                earlier,
                Maps.toMap(
                        earlier.filteringWithin(request).toList(),
                        undo -> judge(Objects.requireNonNull(undo.request().bad()))),
                basis.restoresOf(request.name()),
                erased,
                Buckets.of(collection()).orElse(null));
        requireEarlierUndosKnown();
    }

    private DocumentWrites writesAfter(ClusterTime start, ClusterTime horizon) {
        Name name = request.name();
        Span span = new Span(start, horizon);
        Supplier<ClusterLog> over = start.equals(request.since()) ? log : () -> ClusterLog.of(view, reader, span);
        CollectionHistory history = CollectionHistory.read(view, reader, name.db(), name.collection(), span, over);
        // What a transaction inserted as it created the collection shows as no write. That hides no delete.
        return (request.onlyDeletes() ? history.sinceCreation() : history.sinceCreationIfEmpty())
                .requireOneCollection();
    }

    /**
     * Which write an earlier {@code --bad} chose shows only from that undo's start, and a counter needs to know. So does
     * whether an undo gave a document its own shard key back, which its reversal needs to know.
     */
    private DocumentWrites widened(DocumentWrites needed, List<UndoState> undos) {
        EarlierUndos earlier = among(undos, needed);
        ClusterTime start = Stream.concat(
                        request.counters().isEmpty() ? Stream.empty() : earlier.filteringWithin(request),
                        needed.canShareIds() ? earlier.chainReversedBy(request) : Stream.empty())
                .map(undo -> undo.request().since())
                .reduce(request.since(), ClusterTime::min);
        if (start.equals(request.since())) {
            return needed;
        }
        try {
            return writesAfter(start, needed.span().to());
        } catch (Refused noLongerStored) {
            // What is in doubt is then listed.
            return needed;
        }
    }

    private EarlierUndos among(List<UndoState> undos, DocumentWrites writes) {
        return new EarlierUndos(
                undos.stream().filter(undo -> undo.isOf(writes)).toList(),
                new Span(
                        writes.span().from().min(request.since()), writes.span().to()));
    }

    /** The one that the collection has at the horizon. */
    UUID latestUuid() {
        return writes.uuids().getLast();
    }

    /** As it was at the start of what is read. */
    CollectionAt collection() {
        return writes.collection();
    }

    SilentTwins silentTwins(Consumer<Found> out) {
        return new SilentTwins(writes, log, router, out);
    }

    boolean hasLargeDocuments() {
        return writes.hasLargeDocuments(writes.range());
    }

    /** How much log has to be read for {@code range}, roughly. */
    long bytes(KeyRange range) {
        return writes.shards().stream()
                .mapToLong(shard -> writes.loggedBytes(shard, range))
                .sum();
    }

    /**
     * Shares the ids out among the shards with the most damage. There are only as many parts as keep the busiest shard at
     * one worker's pace: where one shard has all the damage, 48 workers would all write to it.
     *
     * @param present the shards that the cluster has now
     * @param leading the group that does it all if none of those had any of the collection
     */
    List<UndoState.Part> parts(List<String> present, String leading) {
        Map<String, Long> bytes = writes.shards().stream()
                .collect(Collectors.toMap(Function.identity(), shard -> writes.loggedBytes(shard, writes.range())));
        List<String> busiestFirst = bytes.keySet().stream()
                .filter(present::contains)
                .sorted(Comparator.<String, Long>comparing(shard -> bytes.getOrDefault(shard, 0L))
                        .reversed())
                .toList();
        if (busiestFirst.isEmpty()) {
            return List.of(new UndoState.Part(leading, writes.range()));
        }
        double total = bytes.values().stream().mapToLong(Long::longValue).sum();
        long workers =
                (long) Math.ceil(total / Math.max(1, bytes.getOrDefault(busiestFirst.getFirst(), 0L)) - NEGLIGIBLE);
        List<KeyRange> ranges = divide(writes.range(), Math.clamp(workers, 1, busiestFirst.size()));
        return IntStream.range(0, ranges.size())
                .mapToObj(i -> new UndoState.Part(busiestFirst.get(i), ranges.get(i)))
                .toList();
    }

    /** In at most {@code count} ranges of about equal work. */
    List<KeyRange> divide(KeyRange range, int count) {
        long each = Math.ceilDiv(bytes(range), count);
        List<KeyRange> pieces = writes.pieces(range, Math.max(SMALLEST_PIECE_BYTES, each));
        return range.cutAt(
                pieces.stream().limit(count).skip(1).map(KeyRange::from).toList());
    }

    /**
     * In key order.
     *
     * @param advanced is given, now and then, how many more of {@link #bytes} have been dealt with
     * @param waiting runs what may take long without other sign of life
     */
    Cursor<Found> read(KeyRange range, LongConsumer advanced, Waiting waiting) {
        long total = bytes(range);
        List<KeyRange> pieces =
                writes.pieces(range, Math.clamp(total / PIECES, SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES));
        long share = total / pieces.size();
        Predicate<Version> candidates = candidates();
        Cursor<Write> ahead = new PieceReadAhead<>(
                pieces, piece -> writes.read(piece, candidates), waiting, () -> advanced.accept(share));
        return read(ahead, range, waiting);
    }

    /** A document with no such version has nothing to take back. */
    private Predicate<Version> candidates() {
        Predicate<Version> inSpan = version -> request.covers(version.time());
        if (request.onlyDeletes()) {
            // A bucket that loses some of its measurements is updated.
            return inSpan.and(version -> version.kind() == Version.Kind.DELETE || rules.buckets() != null);
        }
        BsonDocument bad = request.bad();
        boolean collated = FilterJudge.hasCollation(collection().options());
        return bad == null ? inSpan : inSpan.and(Candidates.beginningToMatch(CarriedFilter.unpack(bad), collated));
    }

    Cursor<Found> read(List<Key> sortedKeys, Waiting waiting) {
        KeyRange range =
                new KeyRange(sortedKeys.getFirst(), sortedKeys.getLast().next());
        return read(waiting.until(() -> writes.read(sortedKeys)), range, waiting);
    }

    private Cursor<Found> read(Cursor<Write> written, KeyRange range, Waiting waiting) {
        return SecondSurvey.of(find(written, range, waiting), doubtful -> {
            try {
                return readAgain(doubtful, waiting);
            } catch (Unfoldable | MissingObject | Damaged | Refused unreadable) {
                // Trouble with a past that the request does not ask about must not stop it.
                return doubtful;
            }
        });
    }

    /** The earlier log only says which document each write is of. */
    private List<Found> readAgain(List<Found> doubtful, Waiting waiting) {
        DocumentWrites longer = waiting.until(writes::longest).orElse(null);
        if (longer == null) {
            return doubtful;
        }
        List<Key> keys = doubtful.stream().map(found -> found.document().key()).toList();
        Cursor<Write> written = waiting.until(() -> longer.read(keys))
                .filter(write -> write.time().isAfter(writes.span().from()));
        try (Cursor<Found> found =
                find(written, new KeyRange(keys.getFirst(), keys.getLast().next()), waiting)) {
            return found.toList();
        }
    }

    private Cursor<Found> find(Cursor<Write> written, KeyRange range, Waiting waiting) {
        try {
            return new DamageCursor(
                    rules,
                    Suppliers.memoize(() -> waiting.until(documentRestores)),
                    written,
                    waiting.until(() -> rules.earlier().writes(range, this::transactions)),
                    waiting);
        } catch (RuntimeException e) {
            written.close();
            throw e;
        }
    }

    /** Which keys a {@code restore --id} wrote, where and when. It opens no dirty span. */
    private SetMultimap<Key, ShardTime> findDocumentRestores() {
        SetMultimap<Key, ShardTime> times = HashMultimap.create();
        try (Cursor<OnShard> logged = transactions(writes.span())) {
            logged.filter(part -> LoggedTransaction.RESTORE.equals(part.logged().operation()))
                    .forEachRemaining(part -> part.logged().keys().stream()
                            .filter(writes.range()::contains)
                            .forEach(key -> times.put(key, part.shardTime())));
        }
        return times;
    }

    /** For a time series, that of its buckets. */
    Name name() {
        return rules.buckets() == null
                ? request.name()
                : new Name(collection().db(), collection().name());
    }

    UUID keyedAs() {
        return writes.range().from().collection();
    }

    /** Whether the log has any of its writes under another UUID than that of its keys. */
    boolean hasMoved() {
        return !writes.uuids().equals(List.of(keyedAs()));
    }

    /**
     * For all of an undo's {@code collections}, this one among them, as a transaction may be taken back across them.
     *
     * @param moved the surveys of those that {@linkplain #hasMoved have moved}
     */
    SplitFinder splitFinder(Map<UUID, String> collections, List<DamageSurvey> moved, Map<UUID, KeyRange> ranges) {
        Map<UUID, String> names = new HashMap<>(collections);
        Stream.concat(writes.start().collections().stream(), writes.start().excluded().stream())
                .forEach(collection -> names.putIfAbsent(collection.uuid(), collection.namespace()));
        Cursor<LoggedTransaction> transactions = logged(span()).read();
        for (DamageSurvey survey : moved) {
            transactions = transactions.map(survey.writes::withOwnKeys);
        }
        return new SplitFinder(
                transactions, collections.keySet(), ranges, uuid -> names.getOrDefault(uuid, "a newer collection"));
    }

    /** False if an older release logged some of the span, which kept no record of transactions. */
    boolean knowsTransactions() {
        return isRecorded(span());
    }

    private Span span() {
        return new Span(request.since(), request.until());
    }

    private Cursor<OnShard> transactions(Span span) {
        return logged(span).readByShard().map(writes::withOwnKeys);
    }

    private boolean isRecorded(Span span) {
        return logged(span).unrecorded().isEmpty();
    }

    private LoggedTransactions logged(Span span) {
        return new LoggedTransactions(ClusterLog.of(view, reader, span));
    }

    private FilterJudge judge(BsonDocument carried) {
        return FilterJudge.of(CarriedFilter.unpack(carried), collection().options(), router.get());
    }

    private void requireUndoable(CollectionAt collection) {
        String restore = "; use 'cutline restore --only " + collection.db() + "." + collection.visibleName()
                + "', perhaps with --as";
        if (collection.isTimeSeries() && (Buckets.of(collection).isEmpty() || request.looksInsideDocuments())) {
            throw new Refused(collection.db() + "." + collection.visibleName()
                    + " is a time series, which is undone only by a metaField, and without --bad, --field or --counter"
                    + restore);
        }
        if (new Name(collection.db(), collection.name()).holdsEncryptionState()) {
            throw new Refused(collection.namespace()
                    + " belongs to Queryable Encryption, whose queries would miss documents if it went back alone");
        }
        if (collection.isCapped()) {
            throw new Refused(collection.namespace() + " is capped, so no transaction can write to it" + restore);
        }
    }

    private void requireEarlierUndosKnown() {
        if (request.counters().isEmpty() && request.reverses() == null) {
            return;
        }
        for (EarlierUndos.Run run : rules.earlier().runs()) {
            if (run.span().to().isAfter(request.since()) && !isRecorded(run.span())) {
                throw new Refused("an agent of an older release kept the log while undo "
                        + run.undo().id()
                        + " ran, so its writes cannot be told from others, as --counter and --reverse need");
            }
        }
    }
}
