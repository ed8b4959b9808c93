package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.WriteConcern;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two shards of three, on which an undo can be slowed down and hit. */
abstract class UndoFaults {
    @RegisterExtension
    static final Lab LAB = new Lab();

    static final int DOCUMENTS = 6000;
    static final String[] COUNTER = {"--counter", "n"};

    static Sandbox sandbox;
    static Control control;

    @BeforeAll
    static void start() {
        sandbox = Undoing.backedUp(LAB.sandbox(
                ClusterSpec.sharded(2).testCommands().mongodArguments("--setParameter", "orphanCleanupDelaySecs=0")));
        control = LAB.closing(
                        Cluster.connect(new ConnectionString(sandbox.cluster().uri())))
                .control();
    }

    @AfterEach
    void speedUp() {
        delayReads("off", "");
    }

    record Damaged(Undoing orders, ClusterTime since, ClusterTime until) {
        /** With enough {@code padding} in the damage, two workers share it. */
        static Damaged in(String name, int padding) {
            Undoing orders = new Undoing(sandbox, name).sharded();
            orders.insert(DOCUMENTS, i -> "{_id: %d, k: %d, n: 0}".formatted(i, i % 2));
            ClusterTime since = orders.now();
            orders.update("{}", "{$inc: {n: 50}, $set: {padding: '%s'}}".formatted("x".repeat(padding)));
            return new Damaged(orders, since, orders.now());
        }

        /** Returns once the worker has saved some progress. */
        Cli.Running startSlowly() {
            delayReads("alwaysOn", orders.namespace());
            Cli.Running undo = orders.start(since, until, COUNTER);
            Await.until("saved progress", () -> {
                assertThat(undo.process().isAlive())
                        .as(() -> undo.await().toString())
                        .isTrue();
                return savingWorker().isPresent();
            });
            return undo;
        }

        /** Runs {@code clients} before the undo reaches the highest ids. */
        Document undoWhile(Runnable clients) {
            Cli.Running undo = startSlowly();
            Child holder = holder(worker());
            holder.pause();
            try {
                assertThat(orders.collection().countDocuments(Document.parse("{n: 50}")))
                        .isGreaterThan(500);
                clients.run();
                delayReads("off", "");
            } finally {
                holder.resume();
            }
            return undo.await().succeeded().json();
        }

        void assertUndone(AtomicIntegerArray increments) {
            assertThat(orders.contents())
                    .map(json -> Document.parse(json).getInteger("n"))
                    .isEqualTo(IntStream.range(0, DOCUMENTS)
                            .mapToObj(increments::get)
                            .toList());
        }
    }

    /** A tenth of the writes go to one document. */
    static void increment(Undoing orders, AtomicIntegerArray increments, AtomicBoolean done) {
        Random random = new Random(1);
        while (!done.get()) {
            int id = random.nextInt(10) == 0 ? DOCUMENTS - 1 : random.nextInt(DOCUMENTS);
            orders.collection()
                    .withWriteConcern(WriteConcern.MAJORITY)
                    .updateOne(new Document("_id", id).append("k", id % 2), Updates.inc("n", 1));
            increments.incrementAndGet(id);
        }
    }

    static List<Lease> leases() {
        return control.operations().running().stream()
                .flatMap(undo -> control.leases().of(undo.id()).stream())
                .map(Row::value)
                .toList();
    }

    static Optional<Lease> lease(ReplicaSet group) {
        return leases().stream()
                .filter(lease -> lease.group().name().equals(group.name()))
                .findAny();
    }

    static Optional<Lease> savingWorker() {
        return leases().stream().filter(lease -> lease.saved() != null).findAny();
    }

    static Lease worker() {
        return savingWorker().orElseThrow();
    }

    static Child holder(Lease lease) {
        return sandbox.agent(sandbox.cluster().member(lease.claimed().host()));
    }

    static String events(Document undo) {
        return sandbox.cli().run("events", undo.getString("id")).succeeded().out();
    }

    /** It delays the read that starts a batch, so no document is locked meanwhile. */
    static void delayReads(String mode, String namespace) {
        for (ReplicaSet shard : sandbox.cluster().shards()) {
            for (Node member : shard.members()) {
                member.admin(Document.parse("""
                        {configureFailPoint: 'failCommand', mode: '%s', data: {failCommands: ['find'], namespace: '%s',
                         appName: 'cutline', blockConnection: true, blockTimeMS: 1000}}
                        """.formatted(mode, namespace)));
            }
        }
    }
}
