package cutline.checker.act;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Erasure;
import cutline.checker.record.History;
import cutline.checker.record.Seen;
import cutline.checker.record.Times;
import cutline.lab.sandbox.Await;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/** Deletes some customers, has a few of them forgotten, and then tries each way of getting them back. */
public record Erasures(Restores restores) {
    private static final int CUSTOMERS = 40;
    private static final int FORGOTTEN = 5;

    public void forget(Dice dice) {
        Terminal terminal = restores.terminal();
        // A name stays on the list of erasures, so each step has its own.
        String namespace = "shop.customers" + dice.below(Integer.MAX_VALUE);
        List<Integer> all = dice.shuffled(IntStream.range(0, CUSTOMERS).boxed().toList());
        List<Integer> forgotten = all.subList(0, FORGOTTEN);
        Set<Integer> others = Set.copyOf(all.subList(FORGOTTEN, CUSTOMERS));
        List<BsonTimestamp> span = new ArrayList<>();
        // No picture may show them, as an export of its time would then differ from it.
        restores.camera().betweenPictures(() -> span.addAll(createAndDelete(namespace, all)));
        terminal.awaitRestorable(span.getLast());
        terminal.awaitIdle();
        List<String> forget = new ArrayList<>(List.of("forget", namespace, "--yes"));
        forgotten.forEach(id -> forget.addAll(List.of("--id", id.toString())));
        terminal.insist(forget.toArray(String[]::new));

        String then = Times.spell(span.getFirst());
        String[] get = {"get", namespace, "--id", forgotten.getFirst().toString(), "--time", then};
        Command got = terminal.until(
                "an answer to " + List.of(get),
                () -> terminal.run(get),
                answer -> answer.succeeded() || answer.status() == Command.NO_DOCUMENT);
        history().add(new Erasure(got, Set.of(), got.succeeded() ? forgotten.subList(0, 1) : List.of()));
        Command found =
                terminal.insist(terminal.withStore("--from", "find", namespace, "--where", "{}", "--time", then));
        List<Integer> given = found.rows("documents").stream()
                .map(customer -> customer.getInt32(Seen.NUMBER).getValue())
                .toList();
        history().add(new Erasure(found, others, given));

        String until = Times.spell(span.getLast());
        bringBack(namespace, others, "undo", namespace, "--since", then, "--until", until);
        restores.clients().close();
        deleteAll(namespace);
        String method = dice.pick(restores.methods());
        bringBack(namespace, others, "restore", "--only", namespace, "--time", then, "--method", method);
        restores.database().drop(namespace);
        restores.clients().start();
    }

    /** Returns a time at which all existed, and a later one at which none did. */
    private List<BsonTimestamp> createAndDelete(String namespace, List<Integer> all) {
        Await.until("the customers to be made", Terminal.PATIENCE, () -> {
            collection(namespace).drop();
            restores.database().shard(namespace, "hashed");
            return collection(namespace)
                    .insertMany(all.stream()
                            .map(id -> new Document("_id", id).append(Seen.NUMBER, id))
                            .toList())
                    .wasAcknowledged();
        });
        BsonTimestamp full = restores.camera().time();
        deleteAll(namespace);
        return List.of(full, restores.camera().time());
    }

    private void bringBack(String namespace, Set<Integer> owed, String... arguments) {
        Terminal terminal = restores.terminal();
        terminal.awaitIdle();
        Command outcome = terminal.insistOnOperation(ObjectArrays.concat(arguments, "--yes"))
                .outcome();
        List<Integer> live = Await.value(
                "the customers",
                () -> Optional.of(collection(namespace)
                        .find()
                        .map(customer -> customer.getInteger(Seen.NUMBER))
                        .into(new ArrayList<>())));
        history().add(new Erasure(outcome, owed, live));
    }

    private void deleteAll(String namespace) {
        Await.until(
                "the customers to be deleted",
                () -> collection(namespace).deleteMany(new Document()).getDeletedCount() == 0);
    }

    private MongoCollection<Document> collection(String namespace) {
        return restores.database().collection(namespace);
    }

    private History history() {
        return restores.history();
    }
}
