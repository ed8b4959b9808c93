package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Whoever finds that objects are gone or damaged, their times stop being offered and a new image follows. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DamagedStoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Operating shop;

    private String image;
    private ClusterTime imageTime;

    @BeforeAll
    static void start() {
        shop = new Operating(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        shop.fill("orders", 2_000);
        shop.sandbox().init();
    }

    @BeforeEach
    void copy() {
        Document backup = shop.backUp("--full");
        image = backup.getString("id");
        imageTime = Sandbox.time(backup, "time");
    }

    @Test
    @Order(1)
    void theAgentsFindAFlippedBitByThemselves() throws IOException {
        Path object = shop.largestObjectOf(image);
        Operating.flipABit(object);

        Await.until("the damaged times to leave the window", () -> !shop.isRestorable(imageTime));
        assertThat(shop.cli().run("status").out()).contains(keyOf(object));
        shop.assertRestores(awaitNewImage());
    }

    @Test
    @Order(2)
    void aBackupCopiesAgainWhatItWouldHaveDependedOn() throws IOException {
        Path object = shop.largestObjectOf(image);
        // Otherwise the self-check can notice first, and its backup does the copying.
        shop.sandbox().agents().forEach(Child::pause);
        Files.delete(object);
        String id = shop.cli().json("backup", "--no-wait").getString("id");
        shop.sandbox().agents().forEach(Child::resume);

        Document backup = shop.cli().json("wait", id);
        assertThat(backup.get("bytesRead", Number.class).longValue()).isPositive();
        shop.restore(backup.getString("time"), "--method", "load").succeeded();
        assertThat(shop.collection("orders").countDocuments()).isEqualTo(2_000);

        Cli.Result earlier = shop.restore(imageTime);
        assertThat(earlier.status()).isEqualTo(3);
        assertThat(earlier.err()).contains("withdrawn", keyOf(object));
    }

    @Test
    @Order(3)
    void whatVerifyFindsLeavesTheWindowUntilItFindsItMended() throws IOException {
        Path object = shop.largestObjectOf(image);
        Child agent = shop.sandbox().agents().getFirst();
        agent.stop();
        Operating.flipABit(object);

        assertThat(shop.cli().run("verify", image, "--store-only").status()).isOne();
        assertThat(shop.isRestorable(imageTime)).isFalse();
        assertThat(shop.cli().run("status").out()).contains(keyOf(object));

        agent.start();
        awaitNewImage();
        Operating.flipABit(object);
        shop.cli().run("verify", "--store-only");
        assertThat(shop.isRestorable(imageTime)).isTrue();
    }

    @Test
    @Order(4)
    void aBackupIntoAnEmptiedBucketEnds() {
        Child agent = shop.sandbox().agents().getFirst();
        agent.pause();
        Folders.delete(shop.storeFolder().resolve("groups"));
        Folders.delete(shop.storeFolder().resolve("ledger"));
        Folders.delete(shop.storeFolder().resolve("outcomes"));
        Folders.delete(shop.storeFolder().resolve("withdrawn"));
        agent.resume();

        shop.cli().limitedTo(Duration.ofMinutes(2)).json("backup");
        shop.assertRestores(shop.remember());
    }

    private Snapshot awaitNewImage() {
        Await.until("a new image", () -> {
            Document last = shop.backups().getLast();
            return !last.getString("id").equals(image)
                    && last.getString("state").equals("done");
        });
        return shop.remember();
    }

    private static String keyOf(Path object) {
        return shop.storeFolder().relativize(object).toString();
    }
}
