package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A labelled backup of a protected cluster outlives the log, is described from the store alone, and is restored. */
class NamesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void theStateBeforeAMigrationComesBackByName() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1));
        Cli cli = sandbox.cli();
        MongoDatabase admin = sandbox.cluster().client().getDatabase("admin");
        MongoCollection<Document> orders =
                sandbox.cluster().client().getDatabase("shop").getCollection("orders");
        admin.runCommand(Document.parse("{shardCollection: 'shop.orders', key: {tenant: 1}}"));
        admin.runCommand(Document.parse("{createUser: 'app', pwd: 'secret', roles: []}"));
        orders.insertMany(IntStream.range(0, 50)
                .mapToObj(id -> new Document("tenant", id))
                .toList());
        sandbox.init("--retain", "5s", "--protect", "prod");
        Document backup = cli.json("backup", "--label", " before v2", "--keep", "1y");
        orders.deleteMany(new Document());
        cli.json("backup", "--full");
        Await.until(
                "its log to expire",
                () -> cli.json("list").getList("restorable", Document.class).size() == 2);
        assertThat(cli.run("list").out()).contains("'before v2', kept until");

        Document described = cli.json(
                "describe",
                "--backup",
                "before v2",
                "--from",
                sandbox.store().url(),
                "--endpoint",
                sandbox.store().endpoint());
        assertThat(described).containsEntry("time", backup.getString("time"));
        assertThat(described.getList("users", String.class)).contains("admin.app");
        assertThat(described.toJson()).doesNotContain("SCRAM");
        assertThat(described.get("settings", Document.class))
                .containsEntry("protect", "prod")
                .containsEntry("retainSeconds", 5);
        assertThat(described.getList("collections", Document.class))
                .singleElement()
                .satisfies(collection -> assertThat(collection)
                        .containsEntry("name", "shop.orders")
                        .containsEntry("documents", 50)
                        .containsEntry(
                                "bytes",
                                described
                                        .getList("shards", Document.class)
                                        .getFirst()
                                        .get("bytes"))
                        .containsEntry("shardKey", new Document("tenant", 1)));
        assertThat(cli.run("describe").succeeded().out()).contains("tenant_1", "Protected as: prod");

        assertThat(cli.run("restore", "--backup", "before v2", "--yes").status())
                .isEqualTo(3);
        assertThat(cli.run("restore", "--backup", "before v2", "--only", "*", "--yes")
                        .err())
                .contains("--confirm");
        assertThat(cli.run("restore", "--backup", "before v2", "--only", "shop", "--confirm", "staging", "--yes")
                        .err())
                .contains("protected as 'prod'");
        assertThat(cli.run("restore", "--backup", "before v2", "--only", "*.system.buckets.*", "--yes")
                        .status())
                .isEqualTo(2);
        assertThat(cli.run("init", "--protect", "off").status()).isEqualTo(3);
        assertThat(orders.countDocuments()).isZero();
        admin.runCommand(Document.parse("{renameCollection: 'shop.orders', to: 'shop.old'}"));
        assertThat(cli.run("restore", "--backup", "before v2", "--except", "shop.orders", "--dry-run")
                        .err())
                .contains("add --except shop.old");
        cli.json("restore", "--backup", "before v2", "--confirm", "prod", "--yes");
        assertThat(orders.countDocuments()).isEqualTo(50);

        String namesake = cli.json("backup", "--label", "before v2").getString("id");
        assertThat(cli.run("describe", "--backup", "before v2").err()).contains(namesake, backup.getString("id"));
        assertThat(cli.json("init", "--protect", "off", "--confirm", "prod")).containsEntry("protect", null);
    }
}
