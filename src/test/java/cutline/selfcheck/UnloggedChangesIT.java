package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Updates;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Members that are changed while they run on their own differ from the store just as they would after a wrong fold. */
class UnloggedChangesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void anIndexThatNoLogHasIsFoundByABackupAndByVerify() {
        Operating shop = backedUp(ClusterSpec.replicaSet().members(1));
        Node member = shop.sandbox().cluster().members().getFirst();
        assertThat(bytesRead(shop.backUp())).isZero();

        String before = shop.backups().getLast().getString("time");
        shop.changeUnlogged(member, index("_id", "text"));
        assertThat(bytesRead(shop.backUp())).isPositive();
        assertThat(bytesRead(shop.backUp())).isZero();
        assertThat(shop.withdrawn())
                .singleElement()
                .returns("shop.orders", each -> each.getString("only"))
                .returns(before, each -> each.getString("since"));

        shop.changeUnlogged(member, index("text", "_id"));
        shop.remember();
        Cli.Result verify = shop.cli().run("verify");
        assertThat(verify.status()).isOne();
        assertThat(verify.out()).contains("shop.orders differs from the store in its index text_1__id_1");

        Await.until("a new image", () -> shop.backups().size() == 5);
        shop.awaitIdle();
        shop.assertRestores(shop.remember());
    }

    @Test
    void aDifferenceWithdrawsItsCollectionOnlyOnceNoMemberAgreesWithTheStore() {
        Operating shop = backedUp(ClusterSpec.replicaSet().members(3));
        String before = shop.backups().getFirst().getString("time");
        ReplicaSet set = shop.sandbox().cluster().groups().getFirst();
        Consumer<MongoDatabase> change =
                db -> db.getCollection("orders").updateOne(Filters.eq(7), Updates.set("text", "changed"));

        Node last = set.primary();
        List<Node> others = set.secondaries();
        others.forEach(member -> shop.changeUnlogged(member, change.andThen(index("_id", "text"))));
        try (ConstantComparison comparison = new ConstantComparison(shop.sandbox(), others)) {
            shop.collection("orders").updateOne(Filters.eq(7), Updates.set("seen", true));
            Await.until("some rounds", () -> comparison.finishedRounds() >= 10);
            assertThat(comparison.alarms()).isEmpty();
        }

        shop.changeUnlogged(last, change.andThen(index("_id", "text")));
        shop.collection("orders").updateOne(Filters.eq(7), Updates.set("seen", false));
        Await.until(
                "a withdrawal", Duration.ofMinutes(10), () -> !shop.withdrawn().isEmpty());
        assertThat(shop.withdrawn()).extracting(each -> each.getString("only")).containsExactly("shop.orders");
        assertThat(shop.cli().run("status").out()).contains("shop.orders").doesNotContain("Nothing needs attention");
        shop.cli().json("get", "shop.stock", "--id", "7", "--time", before);

        Await.until("a new image", () -> shop.backups().size() == 2);
        shop.awaitIdle();
        shop.assertRestores(shop.remember());
    }

    @Test
    void verifyComparesACappedCollectionThatHasNoSnapshots() {
        Operating shop = withCappedAudit();
        assertThat(shop.cli().json("verify").get("live", Document.class).getInteger("documents"))
                .isOne();

        changeAuditUnlogged(shop);
        Cli.Result verify = shop.cli().run("verify");

        assertThat(verify.out()).contains("DIFFERENT: shop.audit");
        assertThat(verify.status()).isOne();
    }

    /** The self-check never samples this collection, so it cannot find the change by chance. */
    @Test
    @ExpectedFailure("A backup lacks what was written to documents while the members ran standalone")
    void aBackupHasADocumentThatWasChangedStandalone() {
        Document stored = Given.value(() -> {
            Operating shop = withCappedAudit();
            changeAuditUnlogged(shop);
            return shop.cli()
                    .json(
                            "get",
                            "shop.audit",
                            "--id",
                            "1",
                            "--time",
                            shop.backUp().getString("time"));
        });

        assertThat(stored).containsEntry("who", "b");
    }

    private static Operating withCappedAudit() {
        Operating shop =
                new Operating(LAB.sandbox(ClusterSpec.replicaSet().members(1).version("7.0.34")));
        shop.sandbox()
                .cluster()
                .client()
                .getDatabase("shop")
                .createCollection(
                        "audit", new CreateCollectionOptions().capped(true).sizeInBytes(1 << 20));
        shop.collection("audit").insertOne(new Document("_id", 1).append("who", "a"));
        shop.sandbox().init();
        shop.backUp();
        return shop;
    }

    private static void changeAuditUnlogged(Operating shop) {
        shop.changeUnlogged(
                shop.sandbox().cluster().members().getFirst(),
                db -> db.getCollection("audit").updateOne(Filters.eq(1), Updates.set("who", "b")));
        shop.remember();
    }

    private static Operating backedUp(ClusterSpec spec) {
        Operating shop = new Operating(LAB.sandbox(spec));
        shop.fill("orders", 100);
        shop.fill("stock", 100);
        shop.sandbox().init();
        shop.backUp();
        return shop;
    }

    private static Consumer<MongoDatabase> index(String first, String second) {
        return db -> db.getCollection("orders")
                .createIndex(new Document(first, 1).append(second, 1), new IndexOptions().unique(true));
    }

    private static long bytesRead(Document backup) {
        return backup.get("bytesRead", Number.class).longValue();
    }
}
