package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.IndexOptions;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Restores a collection without its text index, and at once gives that up. The agents may have built it by then. */
public record GivenUpIndexes(Restores restores) {
    private static final String INDEX = "words";

    /** Three of the agents' looks at what is deferred. */
    private static final Duration WATCHED_FOR = Duration.ofSeconds(15);

    public void cancel(Dice dice) {
        Terminal terminal = restores.terminal();
        String namespace = "shop.notes" + dice.below(Integer.MAX_VALUE);
        MongoCollection<Document> notes = restores.database().collection(namespace);
        terminal.awaitIdle();
        restores.clients().close();
        Await.until(
                "the index to be made",
                Terminal.PATIENCE,
                () -> notes.createIndex(new Document("about", "text"), new IndexOptions().name(INDEX))
                        .equals(INDEX));
        BsonTimestamp indexed = restores.camera().time();
        terminal.awaitRestorable(indexed);
        boolean restored = terminal.insistOnOperation(
                        "restore",
                        "--only",
                        namespace,
                        "--time",
                        Times.spell(indexed),
                        "--method",
                        "load",
                        "--defer-indexes",
                        "--yes")
                .isDone();

        List<Command> tries = new ArrayList<>();
        terminal.until(
                "an answer to cancel --indexes",
                () -> tries.add(terminal.run("cancel", "--indexes")),
                _ -> tries.getLast().succeeded() || tries.getLast().status() == Command.REFUSED);
        terminal.until(
                "nothing to be deferred",
                () -> terminal.run("status"),
                status -> status.succeeded() && status.rows("deferredIndexes").isEmpty());
        if (restored && tries.getFirst().status() == Command.REFUSED) {
            terminal.until("the index that was not given up", () -> hasIndex(notes), found -> found);
        }
        Await.until("the index to be dropped", Terminal.PATIENCE, () -> {
            notes.dropIndexes();
            sleepUninterruptibly(WATCHED_FOR);
            return !hasIndex(notes);
        });
        restores.history().note("cancel --indexes: " + tries.getLast());
        restores.database().drop(namespace);
        restores.clients().start();
    }

    private static boolean hasIndex(MongoCollection<Document> notes) {
        return Await.value(
                "the indexes",
                () -> Optional.of(Iterables.any(notes.listIndexes(), index -> INDEX.equals(index.get("name")))));
    }
}
