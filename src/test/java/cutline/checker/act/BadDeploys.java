package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Seen;
import cutline.checker.record.Times;
import cutline.checker.record.UndoneDamage;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/**
 * Spoils a collection of its own and undoes that, once or twice, while clients increment the spoiled counter and chunks
 * move. A document that is missed or subtracted from twice shows, as does a lost increment.
 */
public record BadDeploys(Terminal terminal, Database database, Camera camera, History history) {
    private static final int DOCUMENTS = 20_000;
    private static final int DAMAGE = 1000;
    private static final int CHUNKS = 4;
    private static final String TALLY = "tally";
    private static final String SPOILED = "spoiled";

    public void spoilAndUndo(Dice dice) {
        camera.betweenPictures(() -> insist("a collection to spoil", this::create));
        BsonTimestamp since = now();
        insist(
                "the damage",
                () -> collection()
                        .updateMany(
                                Filters.exists(SPOILED, false),
                                Updates.combine(Updates.set(SPOILED, true), Updates.inc(TALLY, DAMAGE))));
        BsonTimestamp until = now();
        AtomicIntegerArray sent = new AtomicIntegerArray(DOCUMENTS);
        AtomicIntegerArray acknowledged = new AtomicIntegerArray(DOCUMENTS);
        List<Operation> undos = new ArrayList<>();
        try (Loops clients = new Loops()) {
            Dice writes = dice.split();
            Dice moves = dice.split();
            clients.repeat(() -> Duration.ofMillis(2), () -> increment(writes.below(DOCUMENTS), sent, acknowledged));
            clients.repeat(() -> moves.seconds(1, 4), () -> move(moves));
            for (int runs = 1 + dice.below(2); runs > 0; runs--) {
                undos.add(terminal.until("an undo to be done", () -> undo(since, until), Operation::isDone));
            }
        }
        history.add(new UndoneDamage(
                undos, Await.value("the undone documents", () -> Optional.of(wrong(sent, acknowledged)))));
        camera.betweenPictures(() -> insist("the collection to be dropped", collection()::drop));
    }

    private void create() {
        collection().drop();
        database.admin(new Document("shardCollection", Names.TALLIES).append("key", new Document(Seen.NUMBER, 1)));
        collection()
                .insertMany(IntStream.range(0, DOCUMENTS)
                        .mapToObj(id ->
                                new Document("_id", id).append(Seen.NUMBER, id).append(TALLY, 0))
                        .toList());
    }

    private Operation undo(BsonTimestamp since, BsonTimestamp until) {
        terminal.awaitIdle();
        String command = "undo %s --since %s --until %s --bad {%s:true} --counter %s --yes --no-wait"
                .formatted(Names.TALLIES, Times.spell(since), Times.spell(until), SPOILED, TALLY);
        return terminal.follow(terminal.run(command.split(" ", -1)), false);
    }

    private void increment(int id, AtomicIntegerArray sent, AtomicIntegerArray acknowledged) {
        sent.incrementAndGet(id);
        try {
            collection().updateOne(new Document("_id", id).append(Seen.NUMBER, id), Updates.inc(TALLY, 1));
            acknowledged.incrementAndGet(id);
        } catch (MongoException e) {
            history.note("an increment may have failed: " + e.getMessage());
        }
    }

    private void move(Dice dice) {
        try {
            database.admin(new Document("moveRange", Names.TALLIES)
                    .append("min", new Document(Seen.NUMBER, dice.below(CHUNKS) * DOCUMENTS / CHUNKS))
                    .append("toShard", dice.pick(database.shards())));
        } catch (MongoException e) {
            history.note("a chunk move failed: " + e.getMessage());
        }
    }

    private List<String> wrong(AtomicIntegerArray sent, AtomicIntegerArray acknowledged) {
        List<Document> documents =
                collection().withReadConcern(ReadConcern.MAJORITY).find().into(new ArrayList<>());
        List<String> wrong = new ArrayList<>();
        if (documents.size() != DOCUMENTS) {
            wrong.add(documents.size() + " documents are left of " + DOCUMENTS);
        }
        for (Document document : documents) {
            int id = document.getInteger("_id");
            int tally = document.getInteger(TALLY);
            if (document.containsKey(SPOILED) || tally < acknowledged.get(id) || tally > sent.get(id)) {
                wrong.add(document.toJson() + " after " + acknowledged.get(id) + " to " + sent.get(id) + " increments");
            }
        }
        return wrong;
    }

    private BsonTimestamp now() {
        return Await.value("the cluster's time", () -> Optional.of(new Judge(database.client()).time()));
    }

    private MongoCollection<Document> collection() {
        return database.collection(Names.TALLIES);
    }

    private static void insist(String what, Runnable step) {
        Await.until(what, () -> {
            step.run();
            return true;
        });
    }
}
