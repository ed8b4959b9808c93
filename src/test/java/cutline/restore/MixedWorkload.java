package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import cutline.base.ClusterTime;
import cutline.bson.RandomValues;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Sandbox;
import cutline.restore.MixedCluster.Kind;
import cutline.restore.MixedCluster.Place;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;

/**
 * Writers, migrations, backups and {@code verify} run side by side while the DDL deck is played. The seed fixes each thread's choices,
 * but not how the threads interleave.
 */
final class MixedWorkload {
    private static final int WRITERS = 3;
    private static final int MOST_CARDS_BEFORE_A_BACKUP = 12;
    private static final String MIGRATION = "MIGRATION";

    /** What the judge saw at one time. */
    record Moment(Snapshot data, Snapshot accounts) {}

    private final Sandbox sandbox;
    private final MixedCluster cluster;
    private final Random random;
    private final Multiset<String> accepted = ConcurrentHashMultiset.create();
    private final List<BsonTimestamp> writeTimes = new CopyOnWriteArrayList<>();
    private final List<ClusterTime> timesInsideDdl = new ArrayList<>();
    private volatile boolean running = true;
    private volatile boolean backedUp;

    MixedWorkload(Sandbox sandbox, String version, Random random) {
        this.sandbox = sandbox;
        this.cluster = new MixedCluster(sandbox.cluster().client(), version);
        this.random = random;
    }

    /** Returns {@code count} moments, oldest first. */
    List<Moment> run(int count) {
        furnish();
        List<CompletableFuture<Void>> threads = new ArrayList<>();
        try {
            for (int i = 0; i < WRITERS; i++) {
                MixedWrites writes = new MixedWrites(cluster, new Random(random.nextLong()), accepted);
                threads.add(repeat(() -> writes.next().ifPresent(writeTimes::add), Duration.ofMillis(5)));
            }
            RandomValues migrations = new RandomValues(new Random(random.nextLong()));
            threads.add(repeat(() -> migrate(migrations), Duration.ofSeconds(1)));
            return playDeck(count, threads);
        } finally {
            running = false;
            threads.forEach(CompletableFuture::join);
            System.out.println("accepted: " + accepted);
        }
    }

    /** The times of the writes made while a card was played. The judge can see none of them. */
    List<ClusterTime> timesInsideDdl() {
        return List.copyOf(timesInsideDdl);
    }

    private void furnish() {
        new Menagerie(sandbox.cluster()).create();
        cluster.config("settings").insertOne(BsonDocument.parse("{_id: 'chunksize', value: 1}"));
        sandbox.cluster().admin(new Document("balancerStart", 1));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        MixedWrites writes = new MixedWrites(cluster, random, accepted);
        for (int i = 0; i < 4; i++) {
            shop.shardByK("sharded" + i);
            shop.move("sharded" + i, MixedWrites.KEYS / 2, MixedWrites.KEYS, 1, false);
            shop.run("{createIndexes: 'plain%d', indexes: [{key: {u: 1}, name: 'taken', unique: true, sparse: true}]}"
                    .formatted(i));
            shop.collection("sharded" + i).insertMany(writes.documents(MixedWrites.KEYS));
            shop.collection("plain" + i).insertMany(writes.documents(MixedWrites.KEYS / 2));
        }
        cluster.relist();
    }

    private List<Moment> playDeck(int count, List<CompletableFuture<Void>> threads) {
        MixedDdl ddl = new MixedDdl(cluster, random, accepted);
        List<String> deck = ddl.shuffledDeck();
        List<Moment> moments = new ArrayList<>();
        int played = 0;
        for (int i = 0; i < deck.size(); i++) {
            if (i == 0) {
                threads.add(repeat(this::backUp, Duration.ofSeconds(2)));
            } else if (i == MOST_CARDS_BEFORE_A_BACKUP) {
                Await.until(
                        "the first backup", () -> backedUp || threads.getLast().isDone());
                threads.add(repeat(() -> sandbox.cli().json("verify"), Duration.ofSeconds(1)));
            }
            boolean restorable = backedUp;
            writeTimes.clear();
            MixedDdl.Played card = ddl.play(deck.get(i));
            if (restorable) {
                writeTimes.forEach(time -> timesInsideDdl.add(ClusterTime.of(time)));
            }
            System.out.println(card.description());
            played += card.accepted() ? 1 : 0;
            if (backedUp && random.nextInt(deck.size() - i) < count - moments.size()) {
                moments.add(capture());
            }
        }
        while (moments.size() < count) {
            moments.add(capture());
        }
        assertThat(played).as("cards that the server accepted").isGreaterThan(deck.size() * 2 / 3);
        assertThat(accepted)
                .contains(MIGRATION)
                .containsAll(
                        Stream.of(MixedWrites.Write.values()).map(Enum::name).toList());
        return moments;
    }

    /** Two in three are full, so that images are taken across much of the DDL. */
    private void backUp() {
        int taken = accepted.add("BACKUP", 1);
        sandbox.cli().json(taken % 3 == 1 ? new String[] {"backup"} : new String[] {"backup", "--full"});
        backedUp = true;
    }

    /** A router cannot look back across DDL, so none runs meanwhile. Everything else goes on. */
    private Moment capture() {
        Judge judge = new Judge(cluster.client());
        BsonTimestamp quiet = judge.time();
        Snapshot data = Await.value("a snapshot", () -> {
            writeTimes.clear();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            if (cluster.isVersion7()) {
                return Optional.of(judge.now());
            }
            // Just before a commit's reply is where one shard has logged the decision and another has not.
            List<BsonTimestamp> times = writeTimes.stream()
                    .map(time -> new BsonTimestamp(time.getValue() - random.nextInt(Math.clamp(time.getInc(), 1, 3))))
                    .filter(time -> time.compareTo(quiet) > 0)
                    .toList();
            return times.isEmpty()
                    ? Optional.empty()
                    : Optional.of(judge.at(new RandomValues(random).oneOf(times)))
                            .filter(taken -> !splitsAnEviction(taken.time()));
        });
        System.out.println("captured " + data);
        return new Moment(data, judge.accounts());
    }

    /** A snapshot read at such a time shows half of one commit, which a restore completes. */
    private boolean splitsAnEviction(BsonTimestamp time) {
        List<String> capped = cluster.places(EnumSet.of(Kind.CAPPED)).stream()
                .map(Place::namespace)
                .toList();
        return sandbox.cluster().shards().stream()
                .map(shard -> Menagerie.collection(shard.primary().client(), "local", "oplog.rs"))
                .anyMatch(oplog -> capped.stream().anyMatch(namespace -> splitsAnEviction(time, oplog, namespace)));
    }

    /** One insert may evict several documents, so other deletes can lie between it and the next. */
    private static boolean splitsAnEviction(BsonTimestamp time, MongoCollection<BsonDocument> oplog, String namespace) {
        BsonDocument next = oplog.find(Filters.and(Filters.gt("ts", time), Filters.eq("ns", namespace)))
                .first();
        if (next == null || !next.getString("op").getValue().equals("d")) {
            return false;
        }
        BsonDocument cause = oplog.find(
                        Filters.and(Filters.lte("ts", time), Filters.eq("ns", namespace), Filters.ne("op", "d")))
                .sort(Sorts.descending("$natural"))
                .first();
        return cause != null
                && cause.getString("op").getValue().equals("i")
                && next.getTimestamp("ts").getTime() - cause.getTimestamp("ts").getTime() <= 1;
    }

    private void migrate(RandomValues values) {
        Place place = values.oneOf(cluster.places(EnumSet.of(Kind.SHARDED, Kind.SERIES)));
        String namespace =
                place.kind() == Kind.SERIES ? place.db() + ".system.buckets." + place.name() : place.namespace();
        Lock key = cluster.shardKeys.get(place.namespace());
        if (!key.tryLock()) {
            return;
        }
        try {
            for (BsonDocument tracked : cluster.config("collections").find(Filters.eq(namespace))) {
                List<BsonDocument> chunks = cluster.config("chunks")
                        .find(Filters.eq("uuid", tracked.get("uuid")))
                        .into(new ArrayList<>());
                if (!chunks.isEmpty()) {
                    move(namespace, values.oneOf(chunks), values);
                }
            }
        } catch (MongoException e) {
            accepted.add("refused migration");
        } finally {
            key.unlock();
        }
    }

    private void move(String namespace, BsonDocument chunk, RandomValues values) {
        List<String> others = new ArrayList<>(cluster.shards());
        others.remove(chunk.getString("shard").getValue());
        boolean split = chunk.getDocument("min").keySet().equals(Set.of("k"))
                && values.random().nextBoolean();
        Object min = split ? new Document("k", values.random().nextInt(MixedWrites.KEYS)) : chunk.get("min");
        sandbox.cluster()
                .admin(new Document("moveRange", namespace).append("min", min).append("toShard", values.oneOf(others)));
        accepted.add(MIGRATION);
    }

    private CompletableFuture<Void> repeat(Runnable step, Duration pause) {
        return CompletableFuture.runAsync(
                () -> {
                    while (running) {
                        step.run();
                        Uninterruptibles.sleepUninterruptibly(pause);
                    }
                },
                Thread::startVirtualThread);
    }
}
