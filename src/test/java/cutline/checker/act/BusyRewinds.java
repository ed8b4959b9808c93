package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Updates;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.BusyRewind;
import cutline.checker.record.Command;
import cutline.checker.record.Era;
import cutline.checker.record.Operation;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Rewinds one collection with too much damage for a brief block, while a client keeps inserting there. */
public record BusyRewinds(Restores restores) {
    private static final int DOCUMENTS = 24_000;
    private static final int LOOKED_UP = 6;
    private static final Duration BETWEEN_INSERTS = Duration.ofMillis(50);

    public void rewind(Dice dice) {
        Terminal terminal = restores.terminal();
        String name = "shop.busy" + dice.below(Integer.MAX_VALUE);
        MongoCollection<Document> busy = restores.database().collection(name);
        terminal.awaitIdle();
        restores.clients().close();
        fill(name, dice.oneIn(2));
        BsonTimestamp good = restores.camera().time();
        Await.until(
                name + " to be damaged",
                Terminal.PATIENCE,
                () -> busy.updateMany(new Document(), Updates.set("price", 0)).wasAcknowledged());
        terminal.awaitRestorable(good);

        String[] restore = {
            "restore", "--yes", "--no-wait", "--time", Times.spell(good), "--only", name, "--method", "rewind"
        };
        Map<Integer, BsonTimestamp> inserted = new ConcurrentHashMap<>();
        AtomicInteger ids = new AtomicInteger(DOCUMENTS);
        Operation operation;
        try (Loops loops = new Loops()) {
            loops.repeat(() -> BETWEEN_INSERTS, () -> insert(busy, ids.getAndIncrement(), inserted));
            operation = terminal.follow(terminal.run(restore), false);
        }
        if (operation.isDone()) {
            judge(name, operation, inserted, dice);
        } else if (!operation.changedNothing()) {
            terminal.insistOnOperation(restore);
        }
        restores.database().drop(name);
        restores.history().add(new Era(restores.camera().now().mark()));
        restores.clients().start();
    }

    private void fill(String name, boolean sharded) {
        MongoCollection<Document> busy = restores.database().collection(name);
        Await.until(name + " to be made", Terminal.PATIENCE, () -> {
            busy.drop();
            if (sharded) {
                restores.database().shard(name, "hashed");
            }
            return busy.insertMany(IntStream.range(0, DOCUMENTS)
                            .mapToObj(id -> new Document("_id", id).append("price", 5))
                            .toList())
                    .wasAcknowledged();
        });
    }

    private void insert(MongoCollection<Document> busy, int id, Map<Integer, BsonTimestamp> inserted) {
        try (ClientSession session = restores.database().client().startSession()) {
            busy.insertOne(session, new Document("_id", id));
            inserted.put(id, session.getOperationTime());
        } catch (MongoException refusedOrInDoubt) {
            // Only an acknowledged write is owed.
        }
    }

    private void judge(String name, Operation operation, Map<Integer, BsonTimestamp> inserted, Dice dice) {
        Terminal terminal = restores.terminal();
        MongoCollection<Document> busy = restores.database().collection(name);
        terminal.awaitRestorable(restores.camera().time());
        List<Integer> gone = inserted.keySet().stream()
                .filter(id -> count(busy, new Document("_id", id)) == 0)
                .sorted()
                .toList();
        // The last ones came closest to the block.
        List<Integer> latest = gone.subList(Math.max(0, gone.size() - LOOKED_UP / 2), gone.size());
        List<Command> answers = Stream.concat(
                        latest.stream(), dice.shuffled(gone).stream().limit(LOOKED_UP / 2))
                .map(id -> terminal.until(
                        "an answer about " + id,
                        () -> terminal.run("get", name, "--id", id.toString(), "--time", Times.spell(inserted.get(id))),
                        answer -> answer.status() != Command.FAILED && answer.status() != Command.KILLED))
                .toList();
        restores.history().add(new BusyRewind(operation, DOCUMENTS, count(busy, new Document("price", 5)), answers));
    }

    private static long count(MongoCollection<Document> busy, Document filter) {
        return Await.value("a count", () -> Optional.of(busy.countDocuments(filter)));
    }
}
