package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.mongo.CommandLimit;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.Document;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shard that is not what the config group takes it for stops a restore early and by name, and never under the block. */
class UnlikeShardsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Rewinding shop;
    private static Node second;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands())), "shop");
        second = shop.sandbox().cluster().shard(1).primary();
        shop.shardByK("orders");
        shop.move("orders", 5, 10, 1, true);
        shop.insert("orders", 10, k -> "{k: %d}".formatted(k));
        good = shop.remember();
    }

    @Test
    void aCollectionUnderAnotherUuidIsRefusedUntilItIsDropped() {
        replaceOrdersOnSecond();

        Cli.Result refused = shop.restoring().attempt(good, "--no-undo");

        assertRefusedWithWritesOpen(refused);
        onSecond("drop", null);
        shop.restoring().restore(good, "--no-undo");
        shop.restoring().assertHolds(good);
    }

    @Test
    void alsoIfItComesAsWritesAreBlocked() {
        Cli.Running restore;
        try (Trap trap = Trap.on(shop.restoring().client(), "setUserWriteBlockMode")) {
            restore = shop.restoring().start(good, "--no-undo");
            trap.awaitHits(1);
            replaceOrdersOnSecond();
        }

        assertRefusedWithWritesOpen(restore.await());
        onSecond("drop", null);
        shop.restoring().restore(good, "--no-undo");
    }

    @Test
    void aShardGetsBackACollectionThatItLacksBeforeAClientCanMakeAnother() {
        onSecond("drop", null);
        UUID tracked = shop.uuid("orders");
        Cli.Running restore;
        try (Trap trap = Trap.on(shop.restoring().client(), "setUserWriteBlockMode")) {
            restore = shop.restoring().start(good, "--no-undo");
            trap.awaitHits(1);
            assertThat(Menagerie.run(second.client(), "shop", "{listCollections: 1, filter: {name: 'orders'}}")
                            .getDocument("cursor")
                            .getArray("firstBatch"))
                    .singleElement()
                    .extracting(
                            listed -> listed.asDocument().getDocument("info").get("uuid"))
                    .isEqualTo(new BsonBinary(tracked));
        }

        restore.await().succeeded();
        shop.restoring().assertHolds(good);
    }

    @Test
    void aShardThatIsGoneIsNamed() {
        Cli.Result refused;
        second.pause();
        try {
            refused = shop.restoring().attempt(good);
        } finally {
            second.resume();
        }

        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.err())
                .contains("shard shard1 (", "has no member that answers")
                .doesNotContain("shard0");
        Await.until("the shard to be back", second::isPrimary);
    }

    @Test
    void aCommandThatAHealthyServerLeavesUnansweredIsGivenUpOnceTheLimitApplies() {
        try (Connector connector = new Connector(new ConnectionString(second.uri()))) {
            Endpoint shard = new Endpoint(connector.direct(second.address()), () -> {});

            shard.limitedBy(new CommandLimit(Duration.ZERO, () -> false)).run("admin", sleep(2));
            assertThatThrownBy(() -> shard.limitedBy(new CommandLimit(Duration.ZERO, () -> true))
                            .run("admin", sleep(3600)))
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("has not answered sleep");
        }
    }

    private static BsonDocument sleep(int seconds) {
        return Fields.of("sleep", 1, "lock", "none", "secs", seconds);
    }

    private static void assertRefusedWithWritesOpen(Cli.Result refused) {
        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.err()).contains("shop.orders on shard1 is not the collection");
        assertThat(shop.restoring().config("user_writes_critical_sections")).isEmpty();
    }

    private static void replaceOrdersOnSecond() {
        onSecond("drop", null);
        onSecond("create", UUID.randomUUID());
    }

    private static void onSecond(String verb, @Nullable UUID uuid) {
        Document entry = new Document("op", "c").append("ns", "shop.$cmd").append("o", new Document(verb, "orders"));
        if (uuid != null) {
            entry.append("ui", new BsonBinary(uuid));
        }
        second.admin(new Document("applyOps", List.of(entry)));
    }
}
