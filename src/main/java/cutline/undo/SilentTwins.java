package cutline.undo;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.diff.ClusterLog;
import cutline.diff.DocumentWrites;
import cutline.mongo.Endpoint;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.write.DamagedDocument.Obstacle;
import cutline.undo.write.DocumentPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonValue;

/**
 * For the plan, stops the documents that would come to a shard while another document has their id, as the writer will.
 * The log does not name one that nobody has written. It passes documents on in another order. For one thread.
 */
final class SilentTwins {
    private static final int BATCH_DOCUMENTS = 5000;
    private static final long BATCH_BYTES = 2 << 20;

    private final DocumentWrites writes;
    private final Supplier<ClusterLog> log;
    private final Supplier<Server> router;
    private final Consumer<Found> out;
    private final List<Found> batch = new ArrayList<>();
    private long bytes;
    private boolean canReadLive;

    SilentTwins(DocumentWrites writes, Supplier<ClusterLog> log, Supplier<Server> router, Consumer<Found> out) {
        this.writes = writes;
        this.log = log;
        this.router = router;
        this.out = out;
        // A clustered collection would be scanned from the lowest id to the highest.
        this.canReadLive = !writes.collection().options().containsKey("clusteredIndex");
    }

    void add(Found found) {
        if (!writes.canShareIds()
                || writes.collection().isTimeSeries()
                || !comesToAShard(found.document().likelyPlan())) {
            out.accept(found);
            return;
        }
        batch.add(found);
        bytes += found.document().bytes();
        if (batch.size() >= BATCH_DOCUMENTS || bytes >= BATCH_BYTES) {
            flush();
        }
    }

    void flush() {
        if (batch.isEmpty()) {
            return;
        }
        ListMultimap<Key, Object> shardKeys = ArrayListMultimap.create();
        visitHolders(
                Lists.transform(batch, found -> found.document().id()),
                holder -> shardKeys.put(
                        Key.of(writes.range().from().collection(), SortKey.ofId(holder)),
                        writes.shardKeyAtEnd(holder)));
        for (Found found : batch) {
            DocumentPlan plan = found.document().likelyPlan();
            boolean alone = Stream.of(plan.live(), plan.wanted())
                    .filter(Objects::nonNull)
                    .map(writes::shardKeyAtEnd)
                    .toList()
                    .containsAll(shardKeys.get(found.document().key()));
            out.accept(alone ? found : new Found(found.document().stoppedBy(Obstacle.SHARED_ID), false));
        }
        batch.clear();
        bytes = 0;
    }

    private boolean comesToAShard(DocumentPlan plan) {
        return plan.needsWrite()
                && plan.wanted() != null
                && (plan.live() == null || !writes.shardAtEnd(plan.live()).equals(writes.shardAtEnd(plan.wanted())));
    }

    /** The cluster has an index, where the store may have to read most of every shard. But an operator's login reads no documents. */
    private void visitHolders(List<byte[]> ids, Consumer<byte[]> visitor) {
        CollectionAt named = writes.collection();
        if (canReadLive) {
            try {
                new Endpoint(router.get(), () -> {})
                        .scan(
                                named.db(),
                                Fields.of("find", named.name(), "filter", Fields.of("_id", Ids.among(ids))),
                                visitor);
                return;
            } catch (MongoException | Rejected notAllowed) {
                canReadLive = false;
            }
        }
        List<BsonValue> values =
                ids.stream().map(id -> RawDocument.of(id).decode().get("_id")).toList();
        ClusterAt end = log.get().at(writes.span().to());
        end.collection(named.db(), named.name())
                .ifPresent(collection -> collection.parts().forEach(part -> {
                    try (Cursor<byte[]> held =
                            end.lookup(collection, part, part.keys(values)).map(each -> each.bytes())) {
                        held.forEachRemaining(visitor);
                    }
                }));
    }
}
