package cutline.drill;

import com.google.common.base.Ascii;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.fold.Definitions;
import cutline.inspect.DocumentSums;
import cutline.inspect.IdRange;
import cutline.local.LocalCollection;
import cutline.local.StepProgress;
import cutline.local.StoredPast;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.LiveCatalog;
import cutline.run.LargeDocuments;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/**
 * Compares a private server with the store. The server's documents come by its own queries, and the store's by the reader
 * that a load uses, which shares no buffer, cache or process with the build. The indexes are left to the server's
 * {@code validate}, which makes every key again. For one use.
 */
final class DrillCheck {
    static final long PIECE_BYTES = 32 << 20;

    /** Each has a stream from the store, with its share of the memory. */
    private static final int AT_ONCE = Math.clamp(Budget.ofProcess().processors(), 2, 16);
    /** Each piece opens every layer of the log anew, so there are no more than it takes to keep the threads busy. */
    private static final int MOST_PIECES = 4 * AT_ONCE;
    /** Each takes one core of the server, and up to 200 MB. */
    private static final int VALIDATED_AT_ONCE = Budget.ofProcess().threads(200 << 20);

    private static final int SHOWN_CHARS = 500;

    private final StoredPast past;
    private final Hosts hosts;
    private final StepProgress progress;
    private final long pieceBytes;
    private final Map<Name, DocumentSums> sums = new ConcurrentHashMap<>();
    private final Queue<String> differences = new ConcurrentLinkedQueue<>();

    private record Share(LocalCollection collection, IdRange ids) {}

    DrillCheck(StoredPast past, Hosts hosts, StepProgress progress, long pieceBytes) {
        this.past = past;
        this.hosts = hosts;
        this.progress = progress;
        this.pieceBytes = pieceBytes;
    }

    /** Returns what the store holds of them all. */
    Fingerprint run(List<LocalCollection> collections) {
        sumDocuments(collections);
        Parallel.forEach(AT_ONCE, collections, this::compare);
        validateAll(collections);
        return sums.values().stream().map(DocumentSums::stored).reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    /** By their definitions. */
    void compareViews(List<ViewAt> views) {
        Set<String> databases = views.stream().map(ViewAt::db).collect(Collectors.toSet());
        Map<Name, BsonDocument> listed =
                LiveCatalog.read(hosts, databases::contains).views();
        for (ViewAt view : views) {
            BsonDocument found = listed.get(new Name(view.db(), view.name()));
            if (found == null || !Definitions.sameView(view.options(), found)) {
                differences.add(view.namespace() + ": the view is not the backup's");
            }
        }
    }

    /** After {@link #run}. */
    List<String> differences() {
        return differences.stream().sorted().toList();
    }

    private void sumDocuments(List<LocalCollection> collections) {
        AtomicLong total = new AtomicLong();
        List<Share> shares = Parallel.flatMap(
                        AT_ONCE,
                        collections,
                        collection -> past.read(cluster -> {
                            total.addAndGet(collection.estimateBytes(cluster));
                            return shares(cluster, collection);
                        }))
                .toList();
        AtomicLong done = new AtomicLong();
        Parallel.forEach(AT_ONCE, shares, share -> {
            DocumentSums found = past.read(cluster -> LargeDocuments.inTurnIf(
                    cluster.hasLargeDocuments(share.collection().parts()), () -> {}, () -> sum(cluster, share)));
            sums.merge(share.collection().name(), found, DocumentSums::plus);
            progress.update(
                    "comparing with the store", done.addAndGet(found.stored().bytes()), total.get());
        });
    }

    private List<Share> shares(ClusterAt cluster, LocalCollection collection) {
        return DocumentSums.ranges(cluster, onServer(collection), pieceBytes, MOST_PIECES).stream()
                .map(ids -> new Share(collection, ids))
                .toList();
    }

    private DocumentSums sum(ClusterAt cluster, Share share) {
        LocalCollection collection = share.collection();
        return new DocumentSums(
                DocumentSums.fold(cluster, collection.source(), collection.parts(), share.ids()),
                DocumentSums.read(hosts.leading(), onServer(collection), share.ids()));
    }

    private void compare(LocalCollection collection) {
        DocumentSums found = sumsOf(collection);
        long documents = found.stored().documents();
        if (!found.live().equals(found.stored())) {
            differ(
                    collection,
                    "it has " + Units.count(found.live().documents(), "document") + ", and the store gives "
                            + (found.live().documents() == documents
                                    ? "as many with other content"
                                    : Units.count(documents, "document")));
        }
        // The server keeps this number apart from the table, and validate would mend it without a word.
        long counted = run(collection, Fields.of("count", collection.name().collection()))
                .getNumber("n")
                .longValue();
        if (counted != found.live().documents()) {
            differ(
                    collection,
                    "its server counts " + counted + " documents, and finds "
                            + found.live().documents());
        }
        collection.differentDefinition(hosts).ifPresent(what -> differ(collection, what + " is not the backup's"));
    }

    /** The largest first, as each takes only one core. */
    private void validateAll(List<LocalCollection> collections) {
        List<LocalCollection> largestFirst = collections.stream()
                .sorted(Comparator.comparingLong(each -> -sumsOf(each).live().bytes()))
                .toList();
        AtomicLong done = new AtomicLong();
        try (ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().factory())) {
            Future<?> _ = ticker.scheduleWithFixedDelay(
                    () -> progress.update(
                            "validating, with %d of %s done"
                                    .formatted(done.get(), Units.count(collections.size(), "collection")),
                            0,
                            0),
                    0,
                    1,
                    TimeUnit.SECONDS);
            Parallel.forEach(VALIDATED_AT_ONCE, largestFirst, each -> {
                validate(each);
                done.incrementAndGet();
            });
        }
    }

    private void validate(LocalCollection collection) {
        BsonDocument reply =
                run(collection, Fields.of("validate", collection.name().collection(), "full", true));
        // It mends a missing multikey flag, and then calls the collection valid.
        boolean isValid = Fields.flag(reply, "valid", false);
        if (!isValid || Fields.flag(reply, "repaired", false)) {
            String said = reply.getArray(isValid ? "warnings" : "errors", new BsonArray()).stream()
                    .map(text -> text.asString().getValue())
                    .collect(Collectors.joining("; "));
            differ(collection, "its server finds fault with it: " + Ascii.truncate(said, SHOWN_CHARS, "..."));
        }
    }

    private BsonDocument run(LocalCollection collection, BsonDocument command) {
        return hosts.leading().server().run(collection.name().db(), command, Duration.ZERO);
    }

    private DocumentSums sumsOf(LocalCollection collection) {
        return Objects.requireNonNull(sums.get(collection.name()));
    }

    private void differ(LocalCollection collection, String how) {
        differences.add(collection.name().visible() + ": " + how);
    }

    /** Not for reading documents from the store, which would then take the orphans of a lone part for its own. */
    private static CollectionAt onServer(LocalCollection collection) {
        CollectionAt source = collection.source();
        return new CollectionAt(
                source.db(),
                collection.name().collection(),
                source.options(),
                List.of(),
                List.of(),
                null,
                collection.parts());
    }
}
