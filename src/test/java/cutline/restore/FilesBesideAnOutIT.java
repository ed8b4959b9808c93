package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A member that restarts drops the working collection of a {@code $out}. */
final class FilesBesideAnOutIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    @ExpectedFailure("A restore by files cuts short a $out that begins while the files are built")
    void oneThatBeginsLateEndsWhole() {
        boolean succeeded = Given.value(() -> {
            Rewinding shop = Rewinding.in(
                    Rewinding.backedUp(
                            LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands())),
                    "shop");
            shop.insert("orders", 10, _ -> "{}");
            shop.insert("carts", 1, _ -> "{}");
            Snapshot good = shop.remember();
            Node shard = shop.sandbox().cluster().shard(0).primary();
            Cli.Running restore;
            HeldOut out;
            try (Trap _ = Trap.on(shard.client(), "create")) {
                restore = new Restoring(shop.sandbox(), "files").start(good, "--only", "shop.orders");
                Await.until(
                        "its member to build",
                        () -> FilesDrill.sideFiles(shard).findAny().isPresent());
                out = new HeldOut(shard);
            }
            Cli.Result _ = restore.await();
            return out.finish();
        });

        assertThat(succeeded).isTrue();
    }
}
