package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Random;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One replica set is given another address for its store, and then an older copy of it. */
class MoveIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String INDEXING = "hangCreateIndexesBeforeStartingIndexBuild";
    private static final String OLDER = "s3://" + LocalStore.BUCKET + "/older";

    private static Sandbox sandbox;
    private static Shop shop;
    private static Cli cli;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands());
        shop = Shop.open(sandbox, "--exclude", "shop.sessions");
        cli = shop.cli();
    }

    @Test
    void aNewEndpointAloneIsTheSameStore() {
        collection("parts").insertOne(new Document("code", 1));
        collection("parts").createIndex(new Document("code", 1));
        String[] load = {
            "restore", "--yes", "--time", now(), "--only", "shop.parts", "--method", "load", "--wait-for-lock", "2min"
        };
        Cli.Running loading;
        Document hold = new Document("configureFailPoint", INDEXING);
        sandbox.cluster().admin(hold.append("mode", "alwaysOn"));
        try {
            loading = cli.start(load);
            sandbox.cluster()
                    .admin(new Document("waitForFailPoint", INDEXING)
                            .append("timesEntered", 1)
                            .append("maxTimeMS", 90_000));
            cli.json("init", "--endpoint", "http://localhost:" + sandbox.store().port());
            now();
        } finally {
            sandbox.cluster().admin(hold.append("mode", "off"));
        }
        loading.await().succeeded();

        shop.order("at the new address");

        assertThat(shop.backUp().getString("state")).isEqualTo("done");
    }

    @Test
    void aCopyUnderTheSameNameOnAnotherServerIsAnotherStore() {
        byte[] noise = new byte[10 << 20];
        new Random(1).nextBytes(noise);
        collection("scans").insertMany(List.of(new Document("noise", noise), new Document("noise", noise)));
        try (LocalStore other = new LocalStore(LAB.newFolder())) {
            other.start();
            String name = cli.json("status").get("settings", Document.class).getString("store");
            cli.json("copy", "--to", name, "--to-endpoint", other.endpoint());
            cli.json("copy", "--to", name, "--to-endpoint", other.endpoint(), "--untrack");
            cli.json("backup", "--full", "--max-rate", "10KB", "--no-wait");

            Cli.Result moved = cli.run("init", "--endpoint", other.endpoint());
            cli.run("cancel");

            assertThat(moved.status()).as("%s", moved).isEqualTo(3);
            assertThat(moved.err()).contains("the store cannot change while");
        }
        collection("scans").drop();
        Await.until("the lock", () -> cli.json("status").get("operation") == null);
    }

    @Test
    void anOlderCopyGetsWhatWasDecidedSince() {
        collection("customers").insertMany(List.of(new Document("_id", 1), new Document("_id", 2)));
        String withBoth = now();
        shop.order("wrong");
        String wrong = now();
        cli.json("copy", "--to", OLDER);
        String backup = shop.backUp().getString("id");
        try (ObjectStore copy =
                cutline.store.server.LocalStore.connect(sandbox.store().endpoint(), "older")) {
            // As a run leaves it that sees the backup before its end.
            new Archive(copy).begin(backup);
        }
        collection("customers").deleteOne(Filters.eq(1));
        cli.json("forget", "shop.customers", "--id", "1", "--yes");
        cli.json("withdraw", "--since", withBoth, "--until", wrong, "--yes");
        cli.json("init", "--exclude", "shop.cards", "--keep-monthly", "1y");

        String left = cli.json("status").get("settings", Document.class).getString("store");
        cli.json("init", "--store", OLDER);
        awaitNoteOfMove(left);
        collection("cards").insertOne(new Document("_id", 1));
        now();
        shop.backUp();

        assertThat(get("shop.customers", 2, "--time", withBoth).status()).isZero();
        assertThat(get("shop.customers", 1, "--time", withBoth).err()).contains("was erased");
        assertThat(get("shop.customers", 2, "--time", wrong).err()).contains("is withdrawn");
        assertThat(get("shop.cards", 1).err()).contains("was excluded");
        assertThat(cli.json("status")
                        .get("settings", Document.class)
                        .get("keepMonthlySeconds", Number.class)
                        .longValue())
                .isPositive();
        assertThat(cli.json("list").getList("backups", Document.class))
                .anyMatch(listed -> backup.equals(listed.get("id")) && "done".equals(listed.get("state")));
    }

    @Test
    void theLogGoesOnInACopyAfterAMistypedPrefix() {
        String copy = "s3://" + LocalStore.BUCKET + "/second";
        cli.json("copy", "--to", copy);
        cli.json("init", "--store", copy + "-mistyped", "--schedule", "off");
        shop.order("meanwhile");
        ClusterTime meanwhile = ClusterTime.of(shop.judge().now().time());

        cli.json("init", "--store", copy, "--schedule", "off");

        sandbox.awaitRestorable(meanwhile);
    }

    private static void awaitNoteOfMove(String left) {
        try (ObjectStore store = cutline.store.server.LocalStore.connect(
                sandbox.store().endpoint(), StoreAddress.parse(left, null).prefix())) {
            Await.until(
                    "the note in the store that was left",
                    () -> StoreOwner.of(new Archive(store))
                            .map(StoreOwner::movedTo)
                            .isPresent());
        }
    }

    private static Cli.Result get(String namespace, int id, String... options) {
        return cli.run(ObjectArrays.concat(
                new String[] {"get", namespace, "--id", String.valueOf(id)}, options, String.class));
    }

    private static String now() {
        return ClusterTime.of(shop.remember().time()).toString();
    }

    private static MongoCollection<Document> collection(String name) {
        return sandbox.cluster().client().getDatabase(Shop.DATABASE).getCollection(name);
    }
}
