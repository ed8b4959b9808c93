package cutline.checker.act;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Seen;
import cutline.checker.record.Tenant;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Await;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Two tenants delete their documents in several collections, and one of them gets them back. */
public record Tenants(Restores restores) {
    private static final int COLLECTIONS = 6;
    private static final int DOCUMENTS = 900;
    private static final int TENANTS = 3;

    public void undoDeletes(Dice dice) {
        Terminal terminal = restores.terminal();
        String prefix = "shop.tenants" + dice.below(Integer.MAX_VALUE) + "_";
        List<String> names = IntStream.range(0, COLLECTIONS)
                .mapToObj(number -> prefix + number)
                .toList();
        for (String name : names) {
            boolean sharded = dice.oneIn(2);
            Await.until(name + " to be made", Terminal.PATIENCE, () -> fill(name, sharded));
        }
        BsonTimestamp since = restores.camera().time();
        names.forEach(name -> Await.until(name + " to be damaged", Terminal.PATIENCE, () -> damage(collection(name))));
        BsonTimestamp until = restores.camera().time();
        terminal.awaitRestorable(until);
        terminal.awaitIdle();

        Command undo = terminal.insistOnOperation(
                        "undo",
                        prefix + "*",
                        "--since",
                        Times.spell(since),
                        "--until",
                        Times.spell(until),
                        "--where",
                        "{\"tenant\": 0}",
                        "--deletes",
                        "--yes")
                .outcome();

        Set<String> owed = new HashSet<>();
        Set<String> found = new HashSet<>();
        for (String name : names) {
            IntStream.rangeClosed(0, DOCUMENTS)
                    .filter(id -> id % TENANTS != 1)
                    .forEach(id -> owed.add(name + document(id).toJson()));
            found.addAll(Await.value(
                    "the documents",
                    () -> Optional.of(collection(name)
                            .find()
                            .map(each -> name + each.toJson())
                            .into(new ArrayList<>()))));
            restores.database().drop(name);
        }
        restores.history().add(new Tenant(undo, owed, found));
    }

    private boolean fill(String name, boolean sharded) {
        collection(name).drop();
        if (sharded) {
            restores.database().shard(name, "hashed");
        }
        return collection(name)
                .insertMany(IntStream.range(0, DOCUMENTS)
                        .mapToObj(Tenants::document)
                        .toList())
                .wasAcknowledged();
    }

    /** With a good insert of the tenant that is to come back. */
    private static boolean damage(MongoCollection<Document> collection) {
        collection.deleteMany(Filters.in("tenant", 0, 1));
        return collection.insertOne(document(DOCUMENTS)).wasAcknowledged();
    }

    private static Document document(int id) {
        return new Document("_id", id).append(Seen.NUMBER, id).append("tenant", id % TENANTS);
    }

    private MongoCollection<Document> collection(String namespace) {
        return restores.database().collection(namespace);
    }
}
