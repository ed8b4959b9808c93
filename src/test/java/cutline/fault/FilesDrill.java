package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.bson.Document;

/** A {@link RestoreDrill} for restores by files, which must be right on every member and not only through a router. */
final class FilesDrill {
    static final String FILES = "files";

    final RestoreDrill restores;
    final Drill drill;

    FilesDrill(Lab lab) throws IOException {
        this.restores = new RestoreDrill(lab);
        this.drill = restores.drill;
    }

    ReplicaSet shard() {
        return drill.cluster.group(Drill.SHARD);
    }

    /** Wrecks the cluster once it has recovered from the last restore. */
    void wreck() {
        drill.cluster.shards().forEach(ReplicaSet::awaitHealthy);
        awaitNewImage();
        Await.until(
                "every member to be known as healthy",
                () -> drill.cli()
                                .run("restore", "--dry-run", "--method", FILES, "--time", restorableNow())
                                .status()
                        == 0);
        restores.wreck();
    }

    String wreckAndStart() {
        wreck();
        return restores.start(FILES);
    }

    ProcessHandle awaitStandalone(Node member) {
        return Await.value("the standalone of " + member, () -> standalone(member));
    }

    Optional<ProcessHandle> standalone(Node member) {
        String argument = "--config=" + drill.sandbox.stateFolder(member) + "/";
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(argument))
                .findAny();
    }

    void requireExact(String restore) {
        restores.requireExact(restore);
        requireMembersAgree();
    }

    /** Also that no standalone is left. */
    void requireMembersAgree() {
        drill.close();
        for (ReplicaSet shard : drill.cluster.shards()) {
            shard.members().forEach(member -> Await.until(member + " to be back", member.process()::isAlive));
            shard.awaitHealthy();
            shard.members().forEach(member -> assertThat(standalone(member)).isEmpty());
            Await.until(
                    "the members of " + shard.name() + " to hold the same",
                    () -> shard.members().stream()
                                    .map(FilesDrill::contents)
                                    .distinct()
                                    .count()
                            == 1);
        }
        drill.resumeWrites();
    }

    /** Returns the cluster as it was at some moment that only the new image can restore. */
    Snapshot awaitNewImage() {
        restorableNow();
        Await.until(
                "the agents' own backup to end",
                () -> drill.cli().json("status").get("operation") == null);
        Snapshot now = drill.judge.now();
        drill.sandbox.awaitRestorable(ClusterTime.of(now.time()));
        return now;
    }

    private String restorableNow() {
        ClusterTime now = ClusterTime.of(Await.value("a time", () -> Optional.of(drill.judge.time())));
        return Await.value(
                        "a restorable time after " + now,
                        () -> drill.cli().json("list").getList("restorable", Document.class).stream()
                                .map(span -> Sandbox.time(span, "to"))
                                .filter(to -> to.isAfter(now))
                                .findAny())
                .toString();
    }

    private static List<Object> contents(Node member) {
        MongoDatabase database = member.client().getDatabase(Tollmere.DATABASE);
        return List.of(
                database.runCommand(new Document("dbHash", 1)).get("collections"),
                database.getCollection(Tollmere.SHIPMENTS)
                        .listIndexes()
                        .map(index -> index.getString("name"))
                        .into(new TreeSet<>()));
    }
}
