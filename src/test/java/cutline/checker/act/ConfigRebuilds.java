package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.fault.ConfigOutage;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.record.ConfigRebuilt;
import cutline.checker.record.Loss;
import cutline.checker.record.OwedReading;
import cutline.checker.record.Picture;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonTimestamp;
import org.bson.Document;

/**
 * Loses the config group and rebuilds it. The usual writers go on, with their transactions, and the usual rules owe them every
 * write. More clients write to ranges that never stop moving. DDL rests, as some of it would have the rebuild refused.
 */
public record ConfigRebuilds(Backups backups, Restores restores, PlannedFaults faults) {
    private static final String DATABASE = "rerouted";
    private static final String MOVING = DATABASE + ".moving";
    private static final int RANGES = 6;

    public void loseAndRebuild(Dice dice) {
        faults.nemesis().resting(() -> {
            restores.clients().close();
            BsonTimestamp sound = backups.hourlyForSure().mark().time();
            backups.terminal().awaitIdle();
            database().admin(new Document("shardCollection", MOVING).append("key", new Document("k", 1)));
            ConfigOutage outage = faults.lossOfConfig(database().mongodProgram());
            Set<String> images = outage.shardsImages();

            Instant from = Instant.now();
            Set<String> acknowledged = underClients(outage, dice);
            List<String> found = Await.value(
                    "a reading",
                    () -> Optional.of(database()
                            .collection(MOVING)
                            .find()
                            .map(each -> each.getString("_id"))
                            .into(new ArrayList<>())));
            List<String> inconsistencies = inconsistencies();
            // A picture knows only the usual clients' documents.
            database().client().getDatabase(DATABASE).drop();

            Picture next = backups.hourlyForSure();
            List<String> copied = List.copyOf(Sets.difference(outage.shardsImages(), images));
            backups.history().add(new ConfigRebuilt(acknowledged, found, inconsistencies, copied));
            backups.history()
                    .add(new Loss(
                            Loss.Kind.LOST_CONFIG,
                            from,
                            Instant.now(),
                            sound,
                            next.mark().time(),
                            List.of()));
            backups.history()
                    .add(new OwedReading(
                            "the first backup after a rebuild of the config group",
                            backups.auditor().export(next.mark(), false)));
            backups.terminal().run("verify");
            restores.clients().start();
        });
    }

    private Set<String> underClients(ConfigOutage outage, Dice dice) {
        Set<String> acknowledged = ConcurrentHashMap.newKeySet();
        List<String> shards = database().shards();
        try (Loops loops = new Loops()) {
            restores.clients().write(loops, null, backups.history()::add);
            for (int range = 0; range < RANGES; range++) {
                int k = range;
                loops.repeat(() -> Duration.ofMillis(30), () -> inVain(() -> acknowledged.add(insert(k))));
            }
            Dice moves = dice.split();
            loops.repeat(
                    () -> Duration.ofMillis(50), () -> inVain(() -> move(moves.below(RANGES), moves.pick(shards))));
            sleepUninterruptibly(dice.seconds(3, 8));
            outage.mend(List.of(backups.terminal().withStore("--from")), dice);
            sleepUninterruptibly(dice.seconds(5, 10));
        }
        return acknowledged;
    }

    private String insert(int k) {
        String id = UUID.randomUUID().toString();
        database().collection(MOVING).insertOne(new Document("_id", id).append("k", k));
        return id;
    }

    private void move(int k, String shard) {
        database()
                .admin(new Document("moveRange", MOVING)
                        .append("min", new Document("k", k))
                        .append("max", new Document("k", k + 1))
                        .append("toShard", shard)
                        .append("waitForDelete", true));
    }

    private List<String> inconsistencies() {
        return Await.value(
                        "a check of the routing",
                        () -> Optional.of(database()
                                .client()
                                .getDatabase("admin")
                                .runCommand(new Document("checkMetadataConsistency", 1))
                                .get("cursor", Document.class)
                                .getList("firstBatch", Document.class)))
                .stream()
                .map(Document::toJson)
                .toList();
    }

    private static void inVain(Runnable call) {
        try {
            call.run();
        } catch (MongoException _) {
            // The config group is lost, or another range is moving.
        }
    }

    private Database database() {
        return restores.database();
    }
}
