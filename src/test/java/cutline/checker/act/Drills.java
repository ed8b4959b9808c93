package cutline.checker.act;

import com.mongodb.client.MongoCollection;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Drill;
import cutline.checker.record.Seen;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Await;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Changes one value in a collection, restores it, and asks for the evidence. */
public record Drills(Restores restores) {
    private static final int MOST_DOCUMENTS = 200;

    public void drill(Dice dice) {
        Terminal terminal = restores.terminal();
        String namespace = "shop.drill" + dice.below(Integer.MAX_VALUE);
        MongoCollection<Document> collection = restores.database().collection(namespace);
        int documents = 1 + dice.below(MOST_DOCUMENTS);
        restores.clients().close();
        Await.until("the collection to be made", Terminal.PATIENCE, () -> {
            collection.drop();
            restores.database().shard(namespace, "hashed");
            return collection
                    .insertMany(IntStream.range(0, documents)
                            .mapToObj(id -> new Document("_id", id).append(Seen.NUMBER, id))
                            .toList())
                    .wasAcknowledged();
        });
        BsonTimestamp good = restores.camera().time();
        Document one = new Document("_id", dice.below(documents));
        Await.until(
                "the damage",
                () -> collection.replaceOne(one, new Document(Seen.NUMBER, -1)).wasAcknowledged());
        terminal.awaitRestorable(good);
        terminal.awaitIdle();

        String then = Times.spell(good);
        Command ofDamaged = verify(namespace, then);
        Command restore = terminal.insistOnOperation(
                        "restore",
                        "--only",
                        namespace,
                        "--time",
                        then,
                        "--method",
                        dice.pick(restores.stagingMethods()),
                        "--yes")
                .outcome();
        restores.history()
                .add(new Drill(documents, ofDamaged, restore, verify(namespace, then), terminal.insist("list")));
        restores.database().drop(namespace);
        restores.clients().start();
    }

    /** A fault may keep it from any verdict. */
    private Command verify(String namespace, String time) {
        Terminal terminal = restores.terminal();
        return terminal.until(
                "a verdict on " + namespace,
                () -> terminal.run(terminal.withStore("--from", "verify", "--time", time, "--only", namespace)),
                answer -> !answer.rows("collections").isEmpty());
    }
}
