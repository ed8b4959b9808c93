package cutline.image;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import cutline.base.Parallel;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.Document;

/** Seeded documents, and writers that run while a copy does. */
final class Data {
    static final int DOCUMENT_BYTES = 1000;

    private static final int BATCH = 1000;

    private Data() {}

    static Object orderedId(int i) {
        return i;
    }

    static Object randomId(int i) {
        return new UUID(new SplittableRandom(i).nextLong(), i);
    }

    static Document document(Object id, int bytes) {
        byte[] noise = new byte[bytes / 10];
        new Random(id == null ? 0 : id.hashCode()).nextBytes(noise);
        return new Document("_id", id)
                .append("n", 0)
                .append("noise", noise)
                .append("text", "x".repeat(bytes - noise.length));
    }

    /** Several writers at once, so that members number their records differently. */
    static void load(MongoCollection<Document> collection, int count, IntFunction<Object> ids, int writers) {
        Parallel.forEach(
                writers, IntStream.range(0, Math.ceilDiv(count, BATCH)).boxed().toList(), batch -> {
                    List<Document> documents = IntStream.range(batch * BATCH, Math.min(count, (batch + 1) * BATCH))
                            .mapToObj(i -> document(ids.apply(i), DOCUMENT_BYTES))
                            .toList();
                    collection.insertMany(documents, new InsertManyOptions().ordered(writers == 1));
                });
    }

    /** One update, delete or upsert among the first {@code count} ids and a few beyond. */
    static void change(MongoCollection<Document> collection, int count, IntFunction<Object> ids, Random random) {
        MongoCollection<Document> fast = collection.withWriteConcern(WriteConcern.W1);
        Object id = ids.apply(random.nextInt(count + count / 10));
        switch (random.nextInt(4)) {
            case 0 -> fast.deleteOne(Filters.eq(id));
            case 1 -> fast.replaceOne(Filters.eq(id), document(id, DOCUMENT_BYTES), new ReplaceOptions().upsert(true));
            default -> fast.updateOne(Filters.eq(id), Updates.combine(Updates.inc("n", 1), Updates.push("marks", 1)));
        }
    }

    /** Runs {@code work} while another thread repeats {@code step}. */
    static <T> T during(Consumer<Random> step, Supplier<T> work) {
        AtomicBoolean stop = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    Random random = new Random(7);
                    while (!stop.get()) {
                        step.accept(random);
                    }
                },
                Thread::startVirtualThread);
        try {
            return work.get();
        } finally {
            stop.set(true);
            writer.join();
        }
    }
}
