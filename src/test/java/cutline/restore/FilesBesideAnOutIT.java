package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A member that restarts drops the working collection of a {@code $out}. */
final class FilesBesideAnOutIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Rewinding shop;
    private static Rewinding other;
    private static Node shard;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands())), "shop");
        other = new Rewinding(shop.sandbox(), "other");
        other.admin("{enableSharding: 'other', primaryShard: 'shard1'}");
        shop.insert("orders", 10, _ -> "{}");
        shop.insert("carts", 1, _ -> "{}");
        other.insert("orders", 10, _ -> "{}");
        shard = shop.sandbox().cluster().shard(0).primary();
        good = shop.remember();
    }

    @Test
    void oneThatOutlastsThePatienceCostsOnlyItsOwnGroupTheFiles() {
        Node second = shop.sandbox().cluster().shard(1).primary();
        Object before = processOf(second);
        try (HeldOut out = new HeldOut(shard)) {
            files().restore(good, "--only", "shop.orders", "--only", "other.orders");

            assertThat(out.finish()).as("the $out succeeded").isTrue();
        }
        assertThat(shop.collection("report").countDocuments()).isOne();
        assertThat(processOf(second)).as("restarted for its files").isNotEqualTo(before);
        assertThat(shop.sandbox().cli().run("events").out()).contains("a restart would cut short $out on shop.report");
    }

    @Test
    void aWorkingCollectionThatNothingFillsHoldsNothingUp() {
        shop.run("{create: 'tmp.agg_out.%s'}".formatted(UUID.randomUUID()));
        Object before = processOf(shard);

        files().restore(good, "--only", "shop.orders");

        assertThat(processOf(shard)).as("restarted for its files").isNotEqualTo(before);
    }

    private static Restoring files() {
        return new Restoring(shop.sandbox(), "files");
    }

    private static Object processOf(Node member) {
        return member.admin(new Document("serverStatus", 1)).get("pid");
    }

    @Test
    void oneThatBeginsLateEndsWhole() {
        Cli.Running restore;
        HeldOut out;
        try (Trap _ = Trap.on(shard.client(), "create")) {
            restore = files().start(good, "--only", "shop.orders");
            Await.until(
                    "its member to build",
                    () -> FilesDrill.sideFiles(shard).findAny().isPresent());
            out = new HeldOut(shard);
        }
        restore.await().succeeded();
        boolean succeeded = out.finish();

        assertThat(succeeded).isTrue();
    }
}
