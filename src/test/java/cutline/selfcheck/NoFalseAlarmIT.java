package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.Seam;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.bson.Document;
import org.bson.types.MaxKey;
import org.bson.types.MinKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Members that lag, crash and change roles. {@code RandomMixIT} does the same for DDL, migrations and restores. */
class NoFalseAlarmIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final List<String> COLLECTIONS = List.of(
            "{create: 'plain'}",
            "{create: 'capped', capped: true, size: 100000, max: 600}",
            "{create: 'collated', collation: {locale: 'en', strength: 1}}",
            "{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}}",
            "{createIndexes: 'expiring', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 1}]}");
    private static final int IDS = 1_500;

    @Test
    void noneUnderElectionsLagAndExpiry() {
        Operating shop = new Operating(LAB.sandbox(ClusterSpec.replicaSet()
                .members(3)
                .testCommands()
                .mongodArguments("--setParameter=ttlMonitorSleepSecs=1")));
        ReplicaSet set = shop.sandbox().cluster().groups().getFirst();
        MongoDatabase db = shop.sandbox().cluster().client().getDatabase(Operating.DB);
        List<MongoCollection<Document>> collections = COLLECTIONS.stream()
                .map(Document::parse)
                .map(command -> {
                    db.runCommand(command);
                    return db.getCollection((String) command.values().iterator().next());
                })
                .toList();
        List.of("plain", "collated", "clustered").forEach(name -> shop.fill(name, IDS / 2));
        shop.collection("plain")
                .insertMany(List.of(new Document("_id", new MinKey()), new Document("_id", new MaxKey())));
        shop.sandbox().init();
        shop.backUp();

        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> write(collections, running));
        try (ConstantComparison comparison = new ConstantComparison(shop.sandbox(), set.members())) {
            awaitRounds(comparison);
            Node laggard = set.secondaries().getFirst();
            laggard.admin(Document.parse("{configureFailPoint: 'rsSyncApplyStop', mode: 'alwaysOn'}"));
            awaitRounds(comparison);
            laggard.admin(Document.parse("{configureFailPoint: 'rsSyncApplyStop', mode: 'off'}"));
            set.stepUp(laggard);
            awaitRounds(comparison);
            laggard.restart();
            set.awaitHealthy();
            awaitRounds(comparison);

            assertThat(comparison.alarms()).isEmpty();
            shop.backUp("--full");
        } finally {
            running.set(false);
            writes.join();
        }
        Await.until(
                "the agents' own checks to show",
                () -> shop.cli().json("status").get("checked", Document.class).values().stream()
                        .allMatch(String.class::isInstance));
        assertThat(shop.backups()).hasSize(2);
        assertTheCopyAgreesWithTheLog(shop.sandbox());
    }

    private static void assertTheCopyAgreesWithTheLog(Sandbox sandbox) {
        try (ObjectStore store = Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()))) {
            Supplier<List<Seam.Verdict>> verdicts =
                    () -> new Archive(store).view().groups().getFirst().layers().verdicts();
            Await.until("the compactor's verdict", () -> verdicts.get() != null);
            assertThat(verdicts.get()).singleElement().returns(List.of(), Seam.Verdict::differing);
        }
    }

    private static void awaitRounds(ConstantComparison comparison) {
        int wanted = comparison.finishedRounds() + 12;
        Await.until("more rounds", () -> comparison.finishedRounds() >= wanted);
    }

    /** Equal ids come in several spellings and types. */
    private static void write(List<MongoCollection<Document>> collections, AtomicBoolean running) {
        Random random = new Random(1);
        while (running.get()) {
            MongoCollection<Document> collection = collections.get(random.nextInt(collections.size()));
            int number = random.nextInt(IDS);
            Object id = List.<Object>of(number, (double) number, "anna" + number % 50, "Anna" + number % 50)
                    .get(random.nextInt(4));
            try {
                if (random.nextInt(3) == 0) {
                    collection.deleteOne(Filters.eq(id));
                } else {
                    collection.updateOne(
                            Filters.eq(id),
                            Updates.combine(Updates.inc("n", 1), Updates.currentDate("at")),
                            new UpdateOptions().upsert(true));
                }
            } catch (MongoException noPrimary) {
                LockSupport.parkNanos(100_000_000);
            }
        }
    }
}
