package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import cutline.base.ClusterTime;
import cutline.control.Lease;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/**
 * An undo is hit while it writes. The damage is to a counter, so a document that is missed or written twice shows, as does
 * any lost write of a client.
 */
final class UndoFaultsIT extends UndoFaults {
    @Test
    void holdersAreReplacedAndRangesMoveWhileClientsWrite() {
        Damaged damaged = Damaged.in("busy", 200);
        Undoing orders = damaged.orders();
        AtomicIntegerArray increments = new AtomicIntegerArray(DOCUMENTS);
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> clients =
                CompletableFuture.runAsync(() -> increment(orders, increments, done), Thread::startVirtualThread);
        Cli.Running undo = damaged.startSlowly();
        Lease first = worker();
        ReplicaSet group = sandbox.cluster().group(first.group().name());
        Child frozen = holder(first);
        Child leader = holder(lease(sandbox.cluster().config()).orElseThrow());
        frozen.pause();
        leader.kill();
        Document result;
        try {
            Await.until(
                    "a successor", () -> lease(group).orElseThrow().claimed().token() > 1);
            speedUp();
            Await.until("a range to move", () -> {
                orders.move(1, 0);
                return true;
            });
            result = undo.await().succeeded().json();
        } finally {
            frozen.resume();
            leader.start();
            done.set(true);
        }
        clients.join();
        Await.until("the stale holder to stop", () -> events(result).contains("token 1 stopped"));

        assertThat(result).containsEntry("undone", DOCUMENTS).containsEntry("conflicts", 0);
        assertThat(events(result)).contains("took shard0", "took shard1");
        damaged.assertUndone(increments);
    }

    /** A client that changes a shard key, reuses an id on another shard, or deletes one of two, does so after the store was last read. */
    @Test
    void documentsThatMoveWhileItRunsAreFollowed() {
        Undoing orders = new Undoing(sandbox, "moving").sharded();
        orders.insert(DOCUMENTS, "{_id: %d, k: 0, n: 0}"::formatted);
        int moved = DOCUMENTS - 1;
        int reused = DOCUMENTS - 2;
        int shared = DOCUMENTS - 3;
        orders.insert("{_id: %d, k: 1, n: 50}".formatted(shared));
        ClusterTime since = orders.now();
        orders.update("{k: 0}", "{$inc: {n: 50}}");
        orders.delete("{_id: %d}".formatted(reused));
        Damaged damaged = new Damaged(orders, since, orders.now());

        Document first = damaged.undoWhile(() -> {
            orders.collection().updateOne(new Document("_id", moved).append("k", 0), Document.parse("{$set: {k: 1}}"));
            orders.insert("{_id: %d, k: 1, n: 7}".formatted(reused));
            orders.delete("{_id: %d, k: 0}".formatted(shared));
        });

        assertThat(first).containsEntry("undone", DOCUMENTS - 2).containsEntry("conflicts", 2);
        assertThat(orders.undo(since, damaged.until(), COUNTER))
                .containsEntry("undone", 0)
                .containsEntry("conflicts", 2);
        assertThat(orders.contents())
                .hasSize(DOCUMENTS)
                .endsWith(
                        "{\"_id\": %d, \"k\": 1, \"n\": 50}".formatted(shared),
                        "{\"_id\": %d, \"k\": 1, \"n\": 7}".formatted(reused),
                        "{\"_id\": %d, \"k\": 1, \"n\": 0}".formatted(moved));
    }

    @Test
    void whatAClientChangesAndChangesBackWhileItRunsIsKeptAndListed() {
        Undoing orders = new Undoing(sandbox, "returning").sharded();
        orders.insert(DOCUMENTS, "{_id: %d, k: 0, n: 0, price: 10}"::formatted);
        int field = DOCUMENTS - 1;
        int whole = DOCUMENTS - 2;
        int harmless = DOCUMENTS - 3;
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}, $set: {price: 0}}");
        orders.delete("{_id: %d}".formatted(whole));

        Document result = new Damaged(orders, since, orders.now()).undoWhile(() -> {
            orders.update("{_id: %d}".formatted(field), "{$set: {price: 7}}");
            orders.update("{_id: %d}".formatted(field), "{$set: {price: 0}}");
            orders.insert("{_id: %d, k: 1}".formatted(whole));
            orders.delete("{_id: %d}".formatted(whole));
            orders.update("{_id: %d}".formatted(harmless), "{$inc: {n: 1}, $set: {note: 1}}");
            orders.update("{_id: %d}".formatted(harmless), "{$inc: {n: -1}, $unset: {note: 1}}");
        });

        assertThat(result).containsEntry("undone", DOCUMENTS - 2).containsEntry("conflicts", 2);
        assertThat(sandbox.cli()
                        .run("conflicts", result.getString("id"))
                        .succeeded()
                        .out())
                .contains(whole + "  kept: deleted since", field + "  kept price: written since");
        assertThat(orders.contents())
                .endsWith(
                        "{\"_id\": %d, \"k\": 0, \"n\": 0, \"price\": 10}".formatted(harmless),
                        "{\"_id\": %d, \"k\": 0, \"n\": 0, \"price\": 0}".formatted(field));
    }

    @Test
    void aFrozenLeaderOfARestoreByIdDoesNotKeepItsDocumentsLocked() {
        Undoing orders = new Undoing(sandbox, "lockedById");
        orders.insert("{_id: 1}");
        ClusterTime good = orders.now();
        sandbox.awaitRestorable(good);
        Node primary = sandbox.cluster().shard(0).primary();
        Document slowed = primary.admin(Document.parse("""
                {configureFailPoint: 'failCommand', mode: {times: 1}, data:
                  {failCommands: ['insert'], namespace: '%s', failInternalCommands: true, blockConnection: true, blockTimeMS: 4000}}
                """.formatted(orders.namespace())));
        Cli.Running restore =
                sandbox.cli().start("restore", "--only", orders.namespace(), "--id=1", "--time=" + good, "--yes");
        primary.admin(new Document("waitForFailPoint", "failCommand")
                .append("timesEntered", slowed.get("count", Number.class).longValue() + 1)
                .append("maxTimeMS", 60_000));
        Child leader = holder(lease(sandbox.cluster().config()).orElseThrow());

        leader.pause();
        try {
            Stopwatch waited = Stopwatch.createStarted();
            orders.update("{_id: 1}", "{$set: {late: true}}");
            assertThat(waited.elapsed()).isLessThan(Duration.ofSeconds(50));
            restore.await().succeeded();
        } finally {
            leader.resume();
        }
    }

    @Test
    void forgetRecordsNothingOnceAnUndoHasBegun() throws IOException, InterruptedException {
        Undoing orders = new Undoing(sandbox, "forgotten").sharded();
        orders.insert(DOCUMENTS, "{_id: %d, k: 0, n: 0}"::formatted);
        ClusterTime since = orders.now();
        orders.update("{}", "{$inc: {n: 50}}");
        orders.delete("{_id: 1}");
        Damaged damaged = new Damaged(orders, since, orders.now());
        Cli cli = sandbox.cli();
        Path said = cli.logs().resolve("forget.txt");
        ProcessBuilder builder = new ProcessBuilder(cli.program().toString(), "forget", orders.namespace(), "--id", "1")
                .redirectErrorStream(true)
                .redirectOutput(said.toFile());
        builder.environment().putAll(cli.environment());
        Process asking = builder.start();
        try {
            // The answer counts only once its line ends.
            asking.getOutputStream().write('y');
            asking.getOutputStream().flush();
            Await.until("the question", () -> Folders.read(said).contains("Go ahead?"));
            Cli.Running undo = damaged.startSlowly();
            asking.getOutputStream().close();

            assertThat(asking.waitFor(Duration.ofMinutes(2))).isTrue();
            speedUp();
            undo.await().succeeded();
            assertThat(asking.exitValue()).as(Folders.read(said)).isEqualTo(3);
        } finally {
            asking.destroy();
        }
        assertThat(Folders.read(said)).contains("is running or has just ended, and may bring them back");
        assertThat(cli.run("get", orders.namespace(), "--id", "1", "--time", since.toString())
                        .succeeded()
                        .out())
                .contains("\"n\"");
    }
}
