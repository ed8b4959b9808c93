package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WithdrawIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Operating shop;
    private static String before;
    private static Snapshot inside;
    private static String time;

    @BeforeAll
    static void start() {
        shop = new Operating(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        shop.fill("orders", 10);
        shop.fill("stock", 10);
        shop.sandbox().init();
        before = shop.backUp().getString("time");
        shop.collection("orders").insertOne(new Document("_id", 10));
        inside = shop.remember();
        time = ClusterTime.of(inside.time()).toString();
    }

    @Test
    void everyReaderRefusesAWithdrawnTimeUntilItIsPutBack() {
        assertThat(withdraw().status()).as("with no --yes").isEqualTo(2);
        assertThat(shop.withdrawn()).isEmpty();
        withdraw("--yes").succeeded();

        assertThat(shop.withdrawn())
                .singleElement()
                .satisfies(listed ->
                        assertThat(listed).containsEntry("since", before).containsEntry("until", time));
        assertThat(shop.isRestorable(ClusterTime.of(inside.time()))).isFalse();
        assertThat(shop.isRestorable(ClusterTime.of(inside.time()).next())).isTrue();
        Sandbox sandbox = shop.sandbox();
        List.of(
                        get("stock"),
                        export(),
                        shop.restore(time),
                        shop.restore(
                                time,
                                "--from",
                                sandbox.store().url(),
                                "--endpoint",
                                sandbox.store().endpoint()))
                .forEach(refused -> assertRefused(refused, "the whole cluster"));
        shop.cli().json("get", "shop.stock", "--id", "1", "--time", before);

        shop.cli().json("prune");
        withdraw("--reverse", "--yes").succeeded();
        shop.assertRestores(inside);
    }

    @Test
    void oneCollectionsTimesCostTheOthersNothing() {
        assertThat(withdraw("--only", "shop.order", "--yes").err()).contains("nothing named shop.order");
        withdraw("--only", "shop.orders", "--yes").succeeded();

        List.of(
                        get("orders"),
                        export(),
                        export("--only", "shop"),
                        shop.restore(time),
                        shop.restore(time, "--only", "shop.orders", "--id", "1"),
                        shop.restore(time, "--only", "shop.orders", "--as", "shop.copy"))
                .forEach(refused -> assertRefused(refused, "shop.orders"));
        assertRefused(shop.restore(before, "--only", "shop.orders", "--method", "rewind"), "shop.orders");
        get("stock").succeeded();
        export("--only", "shop.stock").succeeded();
        shop.collection("stock").deleteMany(new Document());
        shop.restore(time, "--only", "shop.stock").succeeded();
        assertThat(shop.collection("stock").countDocuments()).isEqualTo(10);

        withdraw("--only", "shop.orders", "--reverse", "--yes").succeeded();
        get("orders").succeeded();
    }

    @Test
    void aCopyFromBeforeAWithdrawalIsReadAsTheClusterHasDecided() {
        String copy = shop.sandbox().store().url() + "-copy";
        String endpoint = shop.sandbox().store().endpoint();
        shop.cli().json("copy", "--to", copy, "--to-endpoint", endpoint);
        withdraw("--yes").succeeded();

        assertRefused(shop.restore(time, "--from", copy, "--endpoint", endpoint), "the whole cluster");
        assertRefused(export("--from", copy, "--endpoint", endpoint), "the whole cluster");

        withdraw("--reverse", "--yes").succeeded();
        export("--from", copy, "--endpoint", endpoint).succeeded();
    }

    private static Cli.Result withdraw(String... options) {
        return shop.cli()
                .run(ObjectArrays.concat(
                        new String[] {"withdraw", "--since", before, "--until", time}, options, String.class));
    }

    private static Cli.Result get(String collection) {
        return shop.cli().run("get", "shop." + collection, "--id", "1", "--time", time);
    }

    private static Cli.Result export(String... options) {
        String[] export = {"export", "--time", time, "--out", LAB.newFolder().toString()};
        return shop.cli().run(ObjectArrays.concat(export, options, String.class));
    }

    private static void assertRefused(Cli.Result result, String scope) {
        assertThat(result.status()).as("%s", result).isEqualTo(3);
        assertThat(result.err()).contains("withdrawn for " + scope);
    }
}
