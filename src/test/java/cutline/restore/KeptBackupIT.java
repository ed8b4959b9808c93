package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A monthly backup outlives the log around it, and everything that reads a backup reads it. */
class KeptBackupIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void isRestoredExactlyOnceItsLogHasGone() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        Restoring cluster = new Restoring(sandbox);
        Cli cli = sandbox.cli();
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        sandbox.init("--retain", "5s");
        String first = cli.json("backup").getString("id");
        menagerie.evolve();
        MongoCollection<Document> notes = cluster.client().getDatabase("desk").getCollection("notes");
        notes.insertOne(new Document("_id", 7));
        Document backup = cli.json("backup");
        String id = backup.getString("id");
        ClusterTime time = Sandbox.time(backup, "time");
        Snapshot then = cluster.judge().at(time.bson());
        // So the one that is kept has no images of its own.
        Await.until(
                "the first backup to expire", () -> !cli.json("list").toJson().contains(first));
        assertThat(cli.json("init", "--keep-monthly", "1y")).containsEntry("keepMonthlySeconds", 366 * 86_400);
        cluster.client().getDatabase(Menagerie.DB).getCollection("ranged").deleteMany(new Document());
        notes.deleteMany(new Document());
        cli.json("backup", "--full");
        Await.until("the backup to be kept", () -> cli.run("list").out().contains("kept until"));
        cli.json("prune");

        assertThat(cli.json("status").getList("restorable", Document.class).getFirst())
                .containsEntry("from", time.toString())
                .containsEntry("to", time.toString());
        assertThat(cli.run("restore", "--yes", "--time", time.next().toString()).err())
                .contains("only single backups are kept", id);
        assertThat(cli.json("history", "desk.notes", "--id", "7").getList("versions", Document.class))
                .hasSize(2)
                .first()
                .satisfies(version -> assertThat(version)
                        .containsEntry("time", time.toString())
                        .containsEntry("change", "found"));
        assertThat(cli.json("history", "desk.notes", "--id", "7", "--until", time.toString())
                        .getList("versions", Document.class))
                .hasSize(1);
        assertThat(cli.json("verify", id).get("documents", Number.class).longValue())
                .isPositive();
        for (String method : List.of("auto", "files")) {
            cluster.client().getDatabase(Menagerie.DB).getCollection("ranged").deleteMany(new Document());
            cli.json("restore", "--yes", "--backup", id, "--method", method);
            cluster.assertHolds(then);
        }
        cli.json("verify");

        Cli.Result unasked = cli.run("init", "--keep-monthly", "off");
        assertThat(unasked.status()).isEqualTo(2);
        assertThat(unasked.err()).contains("gives up", id);
        cli.json("init", "--keep-monthly", "off", "--yes");
        cli.json("prune");
        assertThat(cli.json("list").toJson()).contains(id);

        Await.until(
                "the restore to let go of it",
                () -> cli.run("delete", id, "--dry-run").status() == 0);
        Document deleted = cli.json("delete", id, "--yes");
        assertThat(deleted.getList("givenUp", Document.class).getFirst()).containsEntry("from", time.toString());
        assertThat(deleted.get("bytesFreed", Number.class).longValue()).isPositive();
        assertThat(cli.run("restore", "--yes", "--backup", id).status()).isEqualTo(3);
        assertThat(cli.run("events").out()).contains("deleted backup " + id);
    }
}
