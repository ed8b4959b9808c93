package cutline.checker.fault;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.io.MoreFiles;
import cutline.base.Io;
import cutline.checker.Dice;
import cutline.checker.record.History;
import cutline.kit.ConfigLoss;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bson.Document;
import org.bson.types.ObjectId;

/** Every member of the config group loses its disk. A shard's primary dies too, and so does the first try at the rebuild. */
public record ConfigOutage(Rig rig, Nemesis nemesis, ConfigLoss loss, History history) {
    private static final int LONGEST_UNLOGGED_S = 6;

    /** The store's folders of them. */
    public Set<String> shardsImages() {
        Path groups = rig.sandbox().store().bucketFolder().resolve(LocalStore.PREFIX + "/groups");
        Set<String> images = new HashSet<>();
        for (ReplicaSet shard : rig.sandbox().cluster().shards()) {
            ObjectId id = shard.primary()
                    .admin(new Document("replSetGetConfig", 1))
                    .getEmbedded(List.of("config", "settings", "replicaSetId"), ObjectId.class);
            Io.get(() -> MoreFiles.listFiles(groups.resolve(id + "/images")))
                    .forEach(image -> images.add(shard.name() + " for " + image.getFileName()));
        }
        return images;
    }

    /** Returns once all is well again. {@code store} has the options that name it. */
    public void mend(List<String> store, Dice dice) {
        nemesis.alone("LOSE_CONFIG", true, () -> {
            Document settings = configuration().get("settings", Document.class);
            loss.stopLogging();
            sleepUninterruptibly(dice.seconds(0, LONGEST_UNLOGGED_S));
            loss.lose();
            nemesis.faultsOf(rig.sandbox().cluster().config()).forgetOldDisks();

            ReplicaSet shard = dice.pick(rig.sandbox().cluster().shards());
            Node primary = shard.primary();
            sleepUninterruptibly(dice.seconds(0, 3));
            history.note("killing " + primary + " while the config group is lost");
            primary.kill();

            Path dir = rig.savedCopy("config-seed");
            Cli.Running killed = loss.rebuild(store, dir, "--yes");
            Await.until(
                    "a plan",
                    () -> killed.result().isDone() || killed.errSoFar().contains("lost for good"));
            sleepUninterruptibly(dice.seconds(0, 2));
            killed.process().destroyForcibly();
            history.note("the first try: " + killed.await());
            Folders.delete(dir.resolve("data"));

            Document result =
                    loss.rebuild(store, dir, "--yes").await().succeeded().json();
            history.note("rebuilt the config group: " + result.toJson());
            loss.startFrom(result);
            Folders.delete(dir);
            primary.start();
            putBack(settings);
        });
    }

    /** The runbook's last step. The later faults count on this group's short election timeout. */
    private void putBack(Document settings) {
        Await.until("the replica set's settings to be put back", () -> {
            Document next = configuration().append("settings", settings);
            next.put("version", next.getInteger("version") + 1);
            next.remove("term");
            rig.sandbox().cluster().config().primary().admin(new Document("replSetReconfig", next));
            return true;
        });
    }

    private Document configuration() {
        return rig.sandbox()
                .cluster()
                .config()
                .primary()
                .admin(new Document("replSetGetConfig", 1))
                .get("config", Document.class);
    }
}
