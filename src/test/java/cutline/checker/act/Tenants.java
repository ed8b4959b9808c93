package cutline.checker.act;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Two tenants delete their documents in several collections, and one of them gets them back. In the first they share their ids. */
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
        List<String> shards =
                Await.value("the shards", () -> Optional.of(restores.database().shards()));
        Predicate<String> sharesIds = name -> shards.size() > 1 && name.equals(names.getFirst());
        for (String name : names) {
            boolean sharded = dice.oneIn(2);
            Await.until(name + " to be made", Terminal.PATIENCE, () -> {
                collection(name).drop();
                if (sharesIds.test(name)) {
                    shardByTenant(name, shards);
                } else if (sharded) {
                    restores.database().shard(name, "hashed");
                }
                return fill(name, sharesIds.test(name));
            });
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
                    .forEach(id ->
                            owed.add(name + document(id, sharesIds.test(name)).toJson()));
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

    private void shardByTenant(String name, List<String> shards) {
        restores.database().admin(new Document("shardCollection", name).append("key", new Document("tenant", 1)));
        for (int tenant = 0; tenant < 2; tenant++) {
            restores.database()
                    .admin(new Document("moveRange", name)
                            .append("min", new Document("tenant", tenant))
                            .append("toShard", shards.get(tenant)));
        }
    }

    private boolean fill(String name, boolean sharesIds) {
        return collection(name)
                .insertMany(IntStream.range(0, DOCUMENTS)
                        .mapToObj(number -> document(number, sharesIds))
                        .toList())
                .wasAcknowledged();
    }

    /** With a good insert of the tenant that is to come back. It is repeated if a reply is lost. */
    private static boolean damage(MongoCollection<Document> collection) {
        collection.deleteMany(Filters.eq("tenant", 0));
        collection.deleteMany(Filters.eq("tenant", 1));
        Document good = document(DOCUMENTS, false);
        return collection
                .replaceOne(good, good, new ReplaceOptions().upsert(true))
                .wasAcknowledged();
    }

    /** With {@code sharesIds}, tenant 1 uses those of tenant 0. */
    private static Document document(int number, boolean sharesIds) {
        int tenant = number % TENANTS;
        return new Document("_id", sharesIds && tenant == 1 ? number - 1 : number)
                .append(Seen.NUMBER, number)
                .append("tenant", tenant);
    }

    private MongoCollection<Document> collection(String namespace) {
        return restores.database().collection(namespace);
    }
}
