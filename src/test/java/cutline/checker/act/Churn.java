package cutline.checker.act;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.IndexOptions;
import cutline.checker.Dice;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import cutline.lab.sandbox.Await;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.Document;

/** DDL and chunk moves. */
final class Churn {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final int BATCH = 30;
    private static final int CAPPED_BYTES = 8_192;
    private static final int CHUNKS = 12;
    /** IllegalOperation, NamespaceNotFound, AlreadyInitialized, IndexNotFound, NamespaceExists, InvalidOptions. */
    private static final Set<Integer> DID_NOTHING = Set.of(20, 26, 23, 27, 48, 72);

    private enum Ddl {
        FILL,
        SHARD,
        CAPPED,
        RENAME,
        OUT,
        INDEX,
        DROP_INDEXES,
        VALIDATOR,
        VIEW,
        MOVE_PRIMARY,
        DROP,
        DROP_DATABASE
    }

    private final Database database;
    private final MongoDatabase churn;
    private final History history;

    Churn(Database database, History history) {
        this.database = database;
        this.churn = database.client().getDatabase(Names.CHURN);
        this.history = history;
    }

    void moveChunk(List<String> namespaces, Dice dice) {
        String namespace = dice.pick(namespaces);
        int chunk = dice.below(CHUNKS);
        try {
            String shard = dice.pick(database.shards());
            database.moveRange(namespace, chunk, CHUNKS, shard);
            history.note("moved chunk " + chunk + " of " + namespace + " to " + shard);
        } catch (MongoException e) {
            history.note("a chunk move failed: " + e.getMessage());
        }
    }

    /** Returns with no DDL under way: after an unknown outcome it drops the database, which queues behind it. */
    void changeCatalog(Dice dice) {
        Ddl ddl = dice.oneIn(4) ? Ddl.FILL : dice.pick(List.of(Ddl.values()));
        List<String> names = dice.shuffled(NAMES);
        try {
            run(ddl, names.getFirst(), names.getLast(), dice);
            history.note(ddl + " " + names);
        } catch (MongoException e) {
            history.note(ddl + " " + names + " failed: " + e.getMessage());
            if (!(e instanceof MongoCommandException && DID_NOTHING.contains(e.getCode()))) {
                Await.until("the churn database to be dropped", () -> {
                    churn.drop();
                    return true;
                });
            }
        }
    }

    private void run(Ddl ddl, String name, String other, Dice dice) {
        MongoCollection<Document> collection = churn.getCollection(name);
        switch (ddl) {
            case FILL -> fill(collection, dice);
            case SHARD -> {
                collection.drop();
                database.shard(Names.CHURN + "." + name, "hashed");
                fill(collection, dice);
            }
            case CAPPED -> {
                if (database.showsCappedCollections()) {
                    churn.createCollection(
                            "capped", new CreateCollectionOptions().capped(true).sizeInBytes(CAPPED_BYTES));
                    fill(churn.getCollection("capped"), dice);
                }
            }
            case RENAME ->
                database.admin(new Document("renameCollection", Names.CHURN + "." + name)
                        .append("to", Names.CHURN + "." + other)
                        .append("dropTarget", true));
            case OUT -> {
                churn.getCollection(other).drop();
                collection.aggregate(List.of(new Document("$out", other))).toCollection();
            }
            case INDEX -> collection.createIndex(new Document(Seen.WRITE, -1), new IndexOptions().sparse(true));
            case DROP_INDEXES -> collection.dropIndexes();
            case VALIDATOR ->
                churn.runCommand(new Document("collMod", name)
                        .append("validator", new Document(Seen.WRITE, new Document("$gte", -dice.below(100)))));
            case VIEW -> {
                churn.getCollection("view").drop();
                churn.createView("view", name, List.of(new Document("$limit", 1 + dice.below(100))));
            }
            case MOVE_PRIMARY -> {
                // MongoDB 8.0.23 has ended one primary after another on an assertion while it cloned this one.
                churn.getCollection("capped").drop();
                database.admin(new Document("movePrimary", Names.CHURN).append("to", dice.pick(database.shards())));
            }
            case DROP -> collection.drop();
            case DROP_DATABASE -> churn.drop();
        }
    }

    private static void fill(MongoCollection<Document> collection, Dice dice) {
        int first = dice.below(Integer.MAX_VALUE - BATCH);
        collection.insertMany(IntStream.range(first, first + BATCH)
                .mapToObj(id -> Database.document(new Key(Names.CHURN, id), 0, dice))
                .toList());
    }
}
