package cutline.undo.write;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.filter.FieldPath;
import cutline.mongo.Endpoint;
import cutline.mongo.FilterJudge;
import cutline.run.Key;
import cutline.undo.merge.RawValue;
import cutline.undo.write.DamagedDocument.Obstacle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;

/**
 * Writes the documents that were postponed, most because another held one of their unique values. It follows who waits for
 * whom, depth first. A holder goes before the one that waits for it, and those that wait in a ring go in one transaction.
 */
public final class UniqueValues {
    /** Only a loose filter, as for a compound index over arrays, finds more than one. */
    private static final int MOST_HOLDERS = 100;

    private final LiveCollection collection;
    private final BatchWriter writer;
    private final Map<Key, DamagedDocument> pending = new LinkedHashMap<>();
    private final Map<DamagedDocument, Obstacle> stopped = new LinkedHashMap<>();

    /** Each group waits for the one above it. */
    private final Deque<List<DamagedDocument>> waiting = new ArrayDeque<>();

    private final Set<Key> keysWaiting = new HashSet<>();

    private UniqueValues(LiveCollection collection, BatchWriter writer) {
        this.collection = collection;
        this.writer = writer;
    }

    /**
     * When it returns, each document is written or is a conflict, unless {@code goOn} has said to stop.
     *
     * @param awaitObstacles pauses, and says whether those that are locked or moving should be tried again
     */
    public static void resolve(
            LiveCollection collection,
            BatchWriter writer,
            List<DamagedDocument> postponed,
            BooleanSupplier goOn,
            BooleanSupplier awaitObstacles) {
        UniqueValues values = new UniqueValues(collection, writer);
        postponed.forEach(document -> values.pending.put(document.key(), document));
        values.writePending(goOn);
        while (values.stopped.values().stream().anyMatch(Obstacle::mayPass)
                && goOn.getAsBoolean()
                && awaitObstacles.getAsBoolean()) {
            // The others too, as they may wait for the unique value of one that passes.
            values.stopped.keySet().forEach(document -> values.pending.put(document.key(), document));
            values.writePending(goOn);
        }
        List<DamagedDocument> conflicts = values.stopped.entrySet().stream()
                .map(entry -> entry.getKey().stoppedBy(entry.getValue()))
                .toList();
        Lists.partition(conflicts, Pace.GENTLE.documents()).forEach(writer::write);
    }

    private void writePending(BooleanSupplier goOn) {
        stopped.clear();
        while (!pending.isEmpty() && goOn.getAsBoolean()) {
            step();
        }
    }

    private void step() {
        if (waiting.isEmpty()) {
            push(pending.values().iterator().next());
        }
        List<DamagedDocument> group = waiting.getFirst();
        Optional<Obstacle> obstacle = writer.tryTogether(group);
        if (obstacle.isEmpty()) {
            finishTop();
            return;
        }
        Set<Key> own = Set.copyOf(Lists.transform(group, DamagedDocument::key));
        Optional<DamagedDocument> holder = group.stream()
                .flatMap(this::holdersFor)
                .filter(key -> !own.contains(key))
                .flatMap(key -> Stream.ofNullable(pending.get(key)))
                .findFirst();
        if (holder.isEmpty()) {
            finishTop().forEach(document -> stopped.put(document, obstacle.get()));
        } else if (keysWaiting.contains(holder.get().key())) {
            joinRingThrough(holder.get());
        } else {
            push(holder.get());
        }
    }

    private void push(DamagedDocument document) {
        waiting.push(List.of(document));
        keysWaiting.add(document.key());
    }

    private List<DamagedDocument> finishTop() {
        List<DamagedDocument> group = waiting.pop();
        for (DamagedDocument document : group) {
            pending.remove(document.key());
            keysWaiting.remove(document.key());
        }
        return group;
    }

    private void joinRingThrough(DamagedDocument member) {
        List<DamagedDocument> ring = new ArrayList<>();
        List<DamagedDocument> group;
        do {
            group = waiting.pop();
            ring.addAll(group);
        } while (group.stream().noneMatch(document -> document.key().equals(member.key())));
        waiting.push(ring);
    }

    /** It goes by the store's last state. One too many may join a ring, and is then listed with any conflict there. */
    private Stream<Key> holdersFor(DamagedDocument document) {
        byte[] wanted = document.likelyPlan().wanted();
        if (wanted == null) {
            return Stream.empty();
        }
        return collection.indexes().stream()
                .filter(index -> Fields.flag(index, "unique", false) && isIn(index, wanted))
                .flatMap(index -> holdersIn(index, wanted).stream());
    }

    private boolean isIn(BsonDocument index, byte[] document) {
        if (Fields.flag(index, "sparse", false)) {
            return index.getDocument("key").keySet().stream()
                    .anyMatch(path -> !fieldsAt(path, document).isEmpty());
        }
        return FilterJudge.ofPartialIndex(index, collection.router().server())
                .map(filter -> Endpoint.retrying(() -> filter.matches(document)))
                .orElse(true);
    }

    private static List<Field> fieldsAt(String path, byte[] document) {
        return new FieldPath(Splitter.on('.').splitToList(path)).fieldsIn(document);
    }

    private Set<Key> holdersIn(BsonDocument index, byte[] wanted) {
        List<BsonDocument> terms = new ArrayList<>();
        terms.add(index.getDocument("partialFilterExpression", new BsonDocument()));
        for (String path : index.getDocument("key").keySet()) {
            List<BsonValue> values = fieldsAt(path, wanted).stream()
                    .map(field -> RawValue.of(field).decode())
                    .flatMap(value -> value.isArray() ? value.asArray().stream() : Stream.of(value))
                    .toList();
            terms.add(Fields.of(path, Fields.of("$in", values.isEmpty() ? List.of(BsonNull.VALUE) : values)));
        }
        BsonDocument collation = index.getDocument("collation", Fields.of("locale", "simple"));
        return collection.keysMatching(
                Fields.of("$and", terms), Fields.of("collation", collation, "limit", MOST_HOLDERS));
    }
}
