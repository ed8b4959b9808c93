package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Verify;
import com.google.common.collect.ObjectArrays;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.fault.PlannedFaults;
import cutline.checker.record.Command;
import cutline.checker.record.Loss;
import cutline.checker.record.Operation;
import cutline.checker.record.OwedReading;
import cutline.checker.record.Picture;
import cutline.checker.record.Rebuilt;
import cutline.lab.sandbox.Await;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;

/**
 * Loses a shard under increments, transactions and migrations, and rebuilds it. The usual clients rest meanwhile, as their
 * record allows for no lost write. So all their documents must come back.
 */
public record ShardRebuilds(Backups backups, Restores restores, PlannedFaults faults) {
    private static final String DATABASE = "rebuilt";
    private static final String PINNED = DATABASE + ".pinned";
    private static final String MOVING = DATABASE + ".moving";
    private static final int KEYS_A_SHARD = 100;
    private static final Duration BETWEEN_WRITES = Duration.ofMillis(20);

    /** Those of docs/rebuild-member.md that a member of a shard can meet. */
    private static final List<String> MEMBER_REFUSALS = List.of(
            "the backups exclude",
            "has not been copied since",
            "is withdrawn",
            "always had a prepared transaction",
            "is building an index",
            "feature compatibility version is being changed");

    public void loseAndRebuild(Dice dice) {
        faults.nemesis().resting(() -> {
            restores.clients().close();
            List<String> shards = database().shards();
            BsonTimestamp sound = backups.hourlyForSure().mark().time();
            fill(shards);
            terminal().insistOnOperation("backup");
            terminal().awaitIdle();

            Instant from = Instant.now();
            Rebuilt rebuilt = underClients(shards, dice.below(shards.size()), dice);
            backups.history().add(rebuilt);
            terminal().insistOnOperation("backup");
            terminal().run("verify");

            // A picture knows only the usual clients' documents.
            database().client().getDatabase(DATABASE).drop();
            Picture next = backups.hourlyForSure();
            backups.history()
                    .add(new Loss(
                            Loss.Kind.LOST_SHARD,
                            from,
                            Instant.now(),
                            sound,
                            next.mark().time(),
                            List.of()));
            backups.history()
                    .add(new OwedReading(
                            "the first backup after a rebuild",
                            backups.auditor().export(next.mark(), false)));
            restores.members().compare();
            restores.clients().start();
        });
    }

    /** The usual clients go on, as nothing may be lost. */
    public void loseOneMember(Dice dice) {
        backups.hourlyForSure();
        terminal().awaitIdle();
        faults.lossOf(dice.pick(database().shards())).ofOneMember(dice, host -> {
            Operation rebuild = terminal().follow(terminal().run("rebuild", "--member", host, "--yes"), false);
            Verify.verify(
                    rebuild.isDone() || isRefusedAsDocumented(rebuild.outcome()),
                    "a fault may only delay it: %s",
                    rebuild);
            backups.history().note("the rebuild of " + host + (rebuild.isDone() ? " is done" : " was refused"));
        });
        restores.members().compare();
    }

    private static boolean isRefusedAsDocumented(Command outcome) {
        return outcome.status() == Command.REFUSED
                && MEMBER_REFUSALS.stream().anyMatch(outcome.text("reason")::contains);
    }

    /** Shard number N gets the keys from N hundred on. */
    private void fill(List<String> shards) {
        for (String namespace : List.of(PINNED, MOVING)) {
            database().admin(new Document("shardCollection", namespace).append("key", new Document("k", 1)));
            database()
                    .collection("config.collections")
                    .updateOne(new Document("_id", namespace), Document.parse("{$set: {noBalance: true}}"));
            for (int shard = shards.size() - 1; shard >= 0; shard--) {
                // With no upper bound, a range would take along a neighbour that had not needed to move.
                database()
                        .admin(move(namespace, shard * KEYS_A_SHARD, shards.get(shard))
                                .append("max", new Document("k", (shard + 1) * KEYS_A_SHARD)));
            }
            database()
                    .collection(namespace)
                    .insertMany(IntStream.range(0, shards.size() * KEYS_A_SHARD)
                            .mapToObj(k -> new Document("_id", namespace + k)
                                    .append("k", k)
                                    .append("seed", true)
                                    .append("times", 1))
                            .toList());
        }
    }

    private Rebuilt underClients(List<String> shards, int lost, Dice dice) {
        Queue<Rebuilt.Sent> sent = new ConcurrentLinkedQueue<>();
        Set<Long> counted = ConcurrentHashMap.newKeySet();
        List<Operation> rebuilds = new ArrayList<>();
        try (Loops loops = new Loops()) {
            for (int first = 0; first < shards.size(); first++) {
                int coordinator = first;
                for (List<Integer> owners :
                        List.of(List.of(coordinator), List.of(coordinator, (coordinator + 1) % shards.size()))) {
                    loops.repeat(() -> BETWEEN_WRITES, () -> sent.add(write(PINNED, owners, owners.contains(lost))));
                }
                loops.repeat(() -> BETWEEN_WRITES, () -> sent.add(write(MOVING, List.of(coordinator), true)));
            }
            Dice moves = dice.split();
            loops.repeat(() -> Duration.ofMillis(200), () -> tryMove(shards, moves));
            loops.repeat(() -> Duration.ofMillis(100), () -> tryCount(lost).ifPresent(counted::add));

            sleepUninterruptibly(dice.seconds(3, 8));
            String shard = shards.get(lost);
            boolean freesFirst = dice.oneIn(2);
            faults.lossOf(shard)
                    .around(
                            dice,
                            () -> {
                                if (freesFirst) {
                                    rebuild(shard, "--free-only");
                                }
                            },
                            () -> rebuilds.add(rebuild(shard)));
            sleepUninterruptibly(dice.seconds(2, 5));
        }

        Map<String, Integer> found = new HashMap<>();
        for (String namespace : List.of(PINNED, MOVING)) {
            sent.add(new Rebuilt.Sent(
                    IntStream.range(0, shards.size() * KEYS_A_SHARD)
                            .mapToObj(k -> namespace + k)
                            .toList(),
                    false,
                    new BsonTimestamp()));
            Await.value(
                            "a reading",
                            () -> Optional.of(
                                    database().collection(namespace).find().into(new ArrayList<>())))
                    .forEach(each -> found.merge(each.getString("_id"), each.getInteger("times"), Integer::sum));
        }
        return new Rebuilt(rebuilds.getFirst(), List.copyOf(sent), found, counted, KEYS_A_SHARD);
    }

    private Operation rebuild(String shard, String... options) {
        String[] command =
                ObjectArrays.concat(new String[] {"rebuild", "--shard", shard, "--yes"}, options, String.class);
        Operation rebuild = terminal().follow(terminal().run(command), false);
        Verify.verify(rebuild.isDone(), "the run cannot go on without the shard: %s", rebuild);
        return rebuild;
    }

    /** The driver retries by itself. The first shard coordinates. */
    private Rebuilt.Sent write(String namespace, List<Integer> shards, boolean mayBeOnLost) {
        List<String> ids =
                shards.stream().map(_ -> UUID.randomUUID().toString()).toList();
        try (ClientSession session = database().client().startSession()) {
            if (shards.size() > 1) {
                session.startTransaction();
            }
            for (int i = 0; i < ids.size(); i++) {
                int k = shards.get(i) * KEYS_A_SHARD + Math.floorMod(ids.get(i).hashCode(), KEYS_A_SHARD);
                database()
                        .collection(namespace)
                        .updateOne(
                                session,
                                new Document("_id", ids.get(i)).append("k", k),
                                Updates.inc("times", 1),
                                new UpdateOptions().upsert(true));
            }
            if (shards.size() > 1) {
                session.commitTransaction();
            }
            return new Rebuilt.Sent(ids, mayBeOnLost, session.getOperationTime());
        } catch (MongoException _) {
            return new Rebuilt.Sent(ids, mayBeOnLost, null);
        }
    }

    /** At the one level at which a shard answers whatever it owns. */
    private Optional<Long> tryCount(int shard) {
        try {
            return Optional.of(database()
                    .collection(PINNED)
                    .withReadConcern(ReadConcern.AVAILABLE)
                    .withReadPreference(ReadPreference.nearest())
                    .withTimeout(1, TimeUnit.SECONDS)
                    .countDocuments(Filters.and(
                            Filters.eq("seed", true),
                            Filters.gte("k", shard * KEYS_A_SHARD),
                            Filters.lt("k", (shard + 1) * KEYS_A_SHARD))));
        } catch (MongoException _) {
            return Optional.empty();
        }
    }

    private void tryMove(List<String> shards, Dice dice) {
        try {
            database().admin(move(MOVING, dice.below(shards.size() * 10) * KEYS_A_SHARD / 10, dice.pick(shards)));
        } catch (MongoException e) {
            backups.history().note("a chunk move failed: " + e.getMessage());
        }
    }

    private static Document move(String namespace, int from, String shard) {
        return new Document("moveRange", namespace)
                .append("min", new Document("k", from))
                .append("toShard", shard)
                .append("waitForDelete", true);
    }

    private Database database() {
        return restores.database();
    }

    private Terminal terminal() {
        return backups.terminal();
    }
}
