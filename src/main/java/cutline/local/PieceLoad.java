package cutline.local;

import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.fold.Folded;
import cutline.mongo.FilterJudge;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.InsertionOrder;
import cutline.past.PendingEvictions;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.InsertOptions;
import cutline.restore.schema.VerbatimInserts;
import cutline.restore.staging.CollectionWriter;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.search.Scans;
import cutline.search.Where;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.bson.BsonDocument;

/** Loads all shards' documents of a collection, or those that match its filter, in pieces side by side.
 * It keeps any {@link Twins} apart. */
final class PieceLoad {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_DOCUMENTS = 5000;

    private final Hosts hosts;
    private final MongodProgram program;
    private final LocalCollection collection;
    private final CollectionWriter writer;
    private final Runnable beforeBatch;
    private final Where where;
    private final FilterJudge judge;
    private final Map<Twins, CollectionWriter> twins = new ConcurrentHashMap<>();
    private final ReadWriteLock turns = new ReentrantReadWriteLock();

    PieceLoad(Hosts hosts, MongodProgram program, LocalCollection collection, Runnable beforeBatch) {
        this.hosts = hosts;
        this.program = program;
        this.collection = collection;
        this.writer = collection.writer(hosts);
        this.beforeBatch = beforeBatch;
        BsonDocument filter = collection.filter();
        this.judge = FilterJudge.of(filter, source().options(), hosts.leading().server());
        this.where = new Where(filter, _ -> judge);
    }

    List<Twins> run(StoredPast past, StepProgress progress) {
        past.read(cluster -> {
            if (source().isCapped()) {
                collection.parts().forEach(part -> loadCapped(cluster, part));
            } else {
                new Scans(progress::update).candidates(cluster, past::afresh, source(), where, this::load);
            }
            return true;
        });
        return twins.keySet().stream()
                .sorted(Comparator.comparing(Twins::shard))
                .toList();
    }

    private void loadCapped(ClusterAt cluster, Part part) {
        Set<Key> evicted = PendingEvictions.of(cluster, source(), part);
        Cursor<Folded> kept = cluster.documents(source(), part).filter(document -> !evicted.contains(document.key()));
        try (Cursor<Folded> documents = source().keepsInsertionOrder() ? InsertionOrder.of(kept) : kept) {
            load(part, documents);
        }
    }

    private void load(Part part, Cursor<Folded> documents) {
        List<byte[]> batch = new ArrayList<>();
        long bytes = 0;
        while (documents.hasNext()) {
            byte[] document = documents.next().bytes();
            if (bytes + document.length > BATCH_BYTES || batch.size() == BATCH_DOCUMENTS) {
                insertMatches(part, batch);
                batch.clear();
                bytes = 0;
            }
            batch.add(document);
            bytes += document.length;
        }
        insertMatches(part, batch);
    }

    private void insertMatches(Part part, List<byte[]> candidates) {
        List<byte[]> batch =
                judge.matching(candidates).stream().mapToObj(candidates::get).toList();
        if (batch.isEmpty()) {
            return;
        }
        beforeBatch.run();
        if (collection.parts().size() == 1) {
            writer.insert(batch, false);
        } else if (!insertBesideOtherShards(batch)) {
            Set<ByteBuffer> held = heldWithIdsOf(batch);
            List<byte[]> refused = batch.stream()
                    .filter(document -> !held.contains(ByteBuffer.wrap(document)))
                    .toList();
            if (!refused.isEmpty()) {
                twins.computeIfAbsent(new Twins(collection.name(), part.shard()), this::createFor)
                        .insert(refused, false);
            }
        }
    }

    /** False if an id may have been taken. All other documents are inserted either way. */
    private boolean insertBesideOtherShards(List<byte[]> batch) {
        // A verbatim insert replaces whatever has its id, so it must look first, and nothing may come in between.
        boolean verbatim = InsertOptions.hasConstraint(source().options())
                || batch.stream().anyMatch(VerbatimInserts::isNeededFor);
        Lock turn = verbatim ? turns.writeLock() : turns.readLock();
        turn.lock();
        try {
            if (verbatim && !heldWithIdsOf(batch).isEmpty()) {
                writer.insert(
                        batch.stream()
                                .filter(document ->
                                        heldWithIdsOf(List.of(document)).isEmpty())
                                .toList(),
                        false);
                return false;
            }
            writer.insert(batch, true);
            return true;
        } catch (Refused onTwoShards) {
            return false;
        } finally {
            turn.unlock();
        }
    }

    private Set<ByteBuffer> heldWithIdsOf(List<byte[]> documents) {
        Set<ByteBuffer> held = new HashSet<>();
        BsonDocument find =
                Fields.of("find", collection.name().collection(), "filter", Fields.of("_id", Ids.among(documents)));
        hosts.leading().scan(collection.name().db(), find, document -> held.add(ByteBuffer.wrap(document)));
        return held;
    }

    private CollectionWriter createFor(Twins some) {
        CollectionAt plain = new CollectionAt(
                some.keptIn().db(),
                some.keptIn().collection(),
                new BsonDocument(),
                List.of(),
                List.of(),
                null,
                collection.parts());
        LocalCollection apart = LocalCollection.whole(plain);
        apart.create(hosts, program);
        return apart.writer(hosts);
    }

    private CollectionAt source() {
        return collection.source();
    }
}
