package cutline.tools.shapes;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.UpdateOneModel;
import cutline.base.Parallel;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bson.Document;

/** An application's writes, mostly to one collection. */
public record Shop(MongoClient client) {
    static final String DATABASE = "shop";
    static final String ORDERS = "orders";

    private static final int WRITERS = 4;
    private static final int MOST_IN_A_BATCH = 500;
    private static final int LEAST_BATCHES = 100;

    MongoDatabase database(String name) {
        return client.getDatabase(name).withTimeout(0, TimeUnit.SECONDS);
    }

    MongoCollection<Document> orders() {
        return database(DATABASE).getCollection(ORDERS);
    }

    Shop create(String options) {
        Document create = new Document("create", ORDERS);
        create.putAll(Document.parse(options));
        database(DATABASE).runCommand(create);
        return this;
    }

    Shop shardByHash(String db, String collection) {
        database("admin")
                .runCommand(new Document("shardCollection", db + "." + collection)
                        .append("key", new Document("_id", "hashed")));
        return this;
    }

    Shop insert(int count, IntFunction<Document> numbered) {
        inBatches(count, numbered, orders()::insertMany);
        return this;
    }

    void update(int count, IntFunction<UpdateOneModel<Document>> numbered) {
        inBatches(count, numbered, orders()::bulkWrite);
    }

    /** The two that the plain shape has, and those given. */
    void indexAsUsualAnd(String... more) {
        index(DATABASE, ORDERS, "{customer: 1}", "{status: 1, at: 1}");
        if (more.length > 0) {
            index(DATABASE, ORDERS, more);
        }
    }

    /** Each is a key pattern, or a whole definition that has one as its {@code key}. */
    void index(String db, String collection, String... indexes) {
        List<Document> definitions = Arrays.stream(indexes)
                .map(Document::parse)
                .map(index -> index.containsKey("key") ? index : new Document("key", index))
                .map(index -> index.append(
                        "name",
                        String.join("_", index.get("key", Document.class).keySet()) + "_index"))
                .toList();
        database(db).runCommand(new Document("createIndexes", collection).append("indexes", definitions));
    }

    static void sideBySide(int count, IntConsumer numbered) {
        Parallel.forEach(WRITERS, IntStream.range(0, count).boxed().toList(), numbered::accept);
    }

    static <T> void inBatches(int count, IntFunction<T> numbered, Consumer<List<T>> send) {
        int each = Math.clamp(count / LEAST_BATCHES, 1, MOST_IN_A_BATCH);
        sideBySide(
                Math.ceilDiv(count, each),
                batch -> send.accept(IntStream.range(batch * each, Math.min(count, (batch + 1) * each))
                        .mapToObj(numbered)
                        .toList()));
    }
}
