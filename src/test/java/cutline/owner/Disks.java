package cutline.owner;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.ReplicaSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.Document;

/** What operators do with the disks of groups that have one member. */
final class Disks {
    private Disks() {}

    /** As a volume snapshot would have it. */
    static Path snapshot(Node member, Path to) {
        member.admin(new Document("fsync", 1));
        member.pause();
        try {
            return copy(member.dataFolder(), to);
        } finally {
            member.resume();
        }
    }

    /** Leaves the member stopped. */
    static void putBack(Node member, Path snapshot) {
        member.kill();
        copy(snapshot, member.dataFolder());
    }

    /** Starts {@code copy} on another group's disk, and moves that group's configuration to it. The id stays. */
    static void clone(Path snapshot, ReplicaSet copy) {
        Node member = copy.members().getFirst();
        putBack(member, snapshot);
        member.start();
        Await.until("the copy to take its new address", () -> {
            Document config = member.client()
                    .getDatabase("local")
                    .getCollection("system.replset")
                    .find()
                    .first();
            config.getList("members", Document.class).getFirst().put("host", member.address());
            return member.admin(new Document("replSetReconfig", config).append("force", true))
                    .containsKey("ok");
        });
        copy.primary();
    }

    /** MongoDB's steps for a new replica set from a member's files, which give it a new id. */
    static void initiateAgain(ReplicaSet group, Path logs, String... databasesToDrop) {
        Node member = group.members().getFirst();
        member.stop();
        int port = Ports.take();
        Child standalone = startOn(member, port, logs);
        try (MongoClient client = MongoClients.create("mongodb://" + Ports.HOST + ":" + port)) {
            Stream.concat(Stream.of("local"), Stream.of(databasesToDrop))
                    .forEach(name -> client.getDatabase(name).drop());
        } finally {
            standalone.stop();
        }
        member.start();
        Document config = new Document("_id", group.name())
                .append("members", List.of(new Document("_id", 0).append("host", member.address())));
        Await.until(
                "the new set",
                () -> member.admin(new Document("replSetInitiate", config)).containsKey("ok"));
        group.primary();
    }

    /** Another mongod on a stopped member's files. */
    static Child startOn(Node member, int port, Path logs, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Checkout.mongoProgram(ClusterSpec.DEFAULT_VERSION, "mongod").toString(),
                "--port=" + port,
                "--bind_ip=" + Ports.HOST,
                "--nounixsocket",
                "--wiredTigerCacheSizeGB=0.25",
                "--dbpath=" + member.dataFolder()));
        command.addAll(List.of(arguments));
        Child mongod = new Child("other", command, Map.of(), logs.resolve("other-" + port + ".log"));
        mongod.start();
        mongod.awaitListening(port);
        return mongod;
    }

    static Path copy(Path from, Path to) {
        Folders.delete(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return to;
    }
}
