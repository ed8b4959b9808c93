package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Standalone;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;

/** What an operator does to a sandbox, and sees of it. */
record Operating(Sandbox sandbox) {
    static final String DB = "shop";

    Cli cli() {
        return sandbox.cli();
    }

    MongoCollection<Document> collection(String name) {
        return sandbox.cluster().client().getDatabase(DB).getCollection(name);
    }

    void fill(String name, int count) {
        collection(name)
                .insertMany(IntStream.range(0, count)
                        .mapToObj(id -> new Document("_id", id).append("text", "document " + id))
                        .toList());
    }

    Document backUp(String... options) {
        awaitIdle();
        return cli().json(ObjectArrays.concat("backup", options));
    }

    void awaitIdle() {
        Await.until("no operation", () -> cli().json("status").get("operation") == null);
    }

    /** The cluster as it is now, once that can be restored. */
    Snapshot remember() {
        Snapshot now = new Judge(sandbox.cluster().client()).now();
        sandbox.awaitRestorable(ClusterTime.of(now.time()));
        return now;
    }

    Cli.Result restore(Object time, String... options) {
        awaitIdle();
        return cli().run(ObjectArrays.concat(
                new String[] {"restore", "--yes", "--time", time.toString()}, options, String.class));
    }

    /** Drops everything first, so that all must come from the store. */
    void assertRestores(Snapshot expected) {
        sandbox.cluster().client().getDatabase(DB).drop();
        restore(ClusterTime.of(expected.time()), "--method", "load").succeeded();
        assertThat(new Judge(sandbox.cluster().client()).compare(expected)).isEmpty();
    }

    boolean isRestorable(ClusterTime time) {
        return cli().json("list").getList("restorable", Document.class).stream()
                .anyMatch(
                        span -> !time.isBefore(Sandbox.time(span, "from")) && !time.isAfter(Sandbox.time(span, "to")));
    }

    List<Document> withdrawn() {
        return cli().json("list").getList("withdrawn", Document.class, List.of());
    }

    List<Document> backups() {
        return cli().json("list").getList("backups", Document.class);
    }

    Path storeFolder() {
        return sandbox.store().bucketFolder().resolve(LocalStore.PREFIX);
    }

    Path largestObjectOf(String backup) throws IOException {
        try (Stream<Path> files = Files.walk(storeFolder())) {
            return files.filter(file -> file.toString().contains("/images/" + backup + "/slots/"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    static void flipABit(Path object) {
        try {
            byte[] bytes = Files.readAllBytes(object);
            bytes[bytes.length / 2] ^= 1;
            Files.write(object, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs the member on its own for a change, as for a rolling index build, so that no oplog has it. */
    void changeUnlogged(Node member, Consumer<MongoDatabase> change) {
        Standalone.change(member, client -> change.accept(client.getDatabase(DB)));
        sandbox.cluster().groups().forEach(ReplicaSet::awaitHealthy);
        // A member that has just started refuses signed cluster times until it has read its keys.
        Await.value(
                "the cluster's time",
                () -> Optional.of(new Judge(sandbox.cluster().client()).time()));
    }
}
