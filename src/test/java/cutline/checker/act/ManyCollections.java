package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.Parallel;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.fault.Nemesis;
import cutline.checker.record.Key;
import cutline.checker.record.Seen;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;

/**
 * Restores so many sharded collections that they are renamed together. Amid those renames a fault meets every group, and a client
 * tries to move their database.
 */
public record ManyCollections(Restores restores, Nemesis nemesis) {
    private static final String DATABASE = "many";
    private static final List<String> NAMES =
            IntStream.range(0, 32).mapToObj(number -> DATABASE + ".c" + number).toList();
    private static final int DOCUMENTS = 20;
    private static final int AT_ONCE = 8;
    private static final Duration BETWEEN_MOVES = Duration.ofMillis(100);

    public void restoreAmidFaults(Dice dice) {
        restores.terminal().awaitIdle();
        restores.clients().close();
        Dice[] own = NAMES.stream().map(_ -> dice.split()).toArray(Dice[]::new);
        nemesis.resting(() -> Parallel.forEach(AT_ONCE, NAMES, name -> create(name, own[NAMES.indexOf(name)])));
        Instant created = Instant.now().plusSeconds(1);
        restores.clients().start();
        restores.listedSince(created);
        // No picture shows the damage, so any target differs from it.
        restores.clients().close();
        spoil(dice);

        Dice faults = dice.split();
        Dice moves = dice.split();
        // Freezing the old collections is the first step, and naming the new ones a later one.
        String sign = dice.pick(List.of("cutlineReplacedBy", "cutlineRename", "cutlineRename"));
        restores.uncancelled(
                dice.pick(restores.stagingMethods()),
                restore -> {
                    try (Loops loops = new Loops()) {
                        loops.repeat(() -> BETWEEN_MOVES, () -> moveAmidRenames(moves));
                        nemesis.breakHoldersWhen(() -> someEntryHas(sign), faults, restore);
                    }
                },
                dice);
        restores.clients().close();
        NAMES.forEach(restores.database()::drop);
        restores.clients().start();
    }

    private void create(String name, Dice dice) {
        Await.until(name + " to be made", Terminal.PATIENCE, () -> {
            collection(name).drop();
            restores.database().shard(name, "hashed");
            return collection(name)
                    .insertMany(IntStream.range(0, DOCUMENTS)
                            .mapToObj(id -> Database.document(new Key(name, id), 0, dice))
                            .toList())
                    .wasAcknowledged();
        });
    }

    /** One name is new to the restore, and the others are replaced. */
    private void spoil(Dice dice) {
        for (String name : NAMES) {
            Await.until(
                    name + " to be spoilt",
                    Terminal.PATIENCE,
                    () -> collection(name)
                            .updateMany(new Document(), Updates.set(Seen.WRITE, -1))
                            .wasAcknowledged());
        }
        restores.database().drop(dice.pick(NAMES));
    }

    private void moveAmidRenames(Dice dice) {
        if (!someEntryHas("cutlineRename")) {
            return;
        }
        try {
            String shard = dice.pick(restores.database().shards());
            restores.database().admin(new Document("movePrimary", DATABASE).append("to", shard));
            restores.history().note(DATABASE + " is on " + shard);
        } catch (MongoException e) {
            restores.history().note("a movePrimary amid the renames failed: " + e.getMessage());
        }
    }

    private boolean someEntryHas(String field) {
        try {
            return collection("config.collections").countDocuments(Filters.exists(field)) > 0;
        } catch (MongoException e) {
            return false;
        }
    }

    private MongoCollection<Document> collection(String namespace) {
        return restores.database().collection(namespace);
    }
}
