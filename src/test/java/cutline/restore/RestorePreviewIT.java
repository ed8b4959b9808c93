package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The choice of route, the plan that is shown first, and a partial rewind beside live clients. */
final class RestorePreviewIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int ORDERS = 60_000;

    private static Sandbox sandbox;
    private static Rewinding shop;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        shop = Rewinding.in(sandbox, "shop");
        shop.admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        shop.admin("{moveRange: 'shop.orders', min: {_id: %d}, max: {_id: {$maxKey: 1}}, toShard: '%s'}"
                .formatted(ORDERS / 2, shop.shard(1)));
        shop.insert("orders", ORDERS, i -> "{_id: %d, pad: '%s'}".formatted(i, "x".repeat(900)));
        List.of("quiet", "gone").forEach(name -> shop.insert(name, 3, _ -> "{}"));
        Rewinding.backedUp(sandbox);
    }

    @BeforeEach
    void remember() {
        good = shop.remember();
    }

    @Test
    void aDryRunShowsThePlanAndChangesNothing() {
        shop.delete("orders", "{_id: {$lt: 120}}");
        shop.run("{createIndexes: 'orders', indexes: [{key: {a: 1}, name: 'extra'}]}");
        shop.run("{drop: 'gone'}");
        shop.insert("later", 1, _ -> "{}");
        shop.run("{create: 'look', viewOn: 'orders', pipeline: []}");
        Snapshot damaged = shop.remember();

        String text = restore("--dry-run", "--yes").succeeded().out();
        Document json = restore("--dry-run", "--json").succeeded().json();
        Cli.Result unasked = restore();

        assertThat(text)
                .contains(ClusterTime.of(good.time()).describe(), "Route: rewind, because a load would take")
                .containsPattern("shop.orders +rewind +120 .* drop index extra")
                .containsPattern("shop.gone +load .* it was dropped or replaced")
                .containsPattern("shop.later +drop")
                .containsPattern("shop.look +drop")
                .contains("Unchanged: 1 collection.", "Disk: ", "user writes blocked for about");
        assertThat(json).containsEntry("method", "rewind").containsEntry("unchanged", 1);
        assertThat(unasked.status()).isEqualTo(2);
        assertThat(unasked.err()).contains("shop.orders", "add --yes");
        assertThat(answering("no").status()).isEqualTo(3);
        shop.restoring().assertHolds(damaged);

        assertThat(answering(" Y").succeeded().err()).contains("Go ahead?");
        shop.restoring().assertHolds(good);
    }

    @Test
    void autoLoadsWhenMostHasChangedOrARewindIsNotPossible() {
        shop.update("orders", "{}", "{$set: {bad: 1}}");
        shop.remember();
        String[] elsewhere = {"--only", "shop.quiet", "--as", "shop.copy", "--dry-run"};
        assertThat(restore(elsewhere).succeeded().out())
                .contains("Route: load, because a rewind is not possible: --as");
        assertThat(shop.start(good, shop.restoring().asSource()).await().status())
                .isEqualTo(3);

        assertThat(restore("--yes").succeeded().err()).contains("Route: load, because so much has changed");

        shop.restoring().assertHolds(good);
    }

    @Test
    void aPartialRewindLeavesTheRestLiveAndAutoLoadsACollectionInUse() {
        shop.delete("orders", "{_id: {$lt: 120}}");
        Rewinding other = Rewinding.in(sandbox, "other");
        AtomicBoolean stop = new AtomicBoolean();
        CompletableFuture<Long> written = CompletableFuture.supplyAsync(() -> {
            long count = 0;
            for (; !stop.get(); count++) {
                other.insert("visits", 1, _ -> "{}");
            }
            return count;
        });

        String remarks = shop.start(good, "--only", "shop.orders")
                .await()
                .succeeded()
                .json()
                .getString("reason");
        Snapshot busy = shop.remember();
        String plan = sandbox.cli()
                .run(Rewinding.restore(busy, "--only", "other.visits", "--dry-run"))
                .succeeded()
                .out();
        stop.set(true);

        assertThat(remarks).contains("Rewound 120 documents").doesNotContain("blocked");
        assertThat(plan).contains("Route: load, because clients are writing to other.visits");
        assertThat(written.join()).isEqualTo(other.collection("visits").countDocuments());
        other.run("{dropDatabase: 1}");
        shop.restoring().assertHolds(good);
    }

    @Test
    void anIdChangesOnlyItsDocumentWhateverTheMethodAndHoweverItIsConfirmed() {
        String[] one = {"--only", "shop.orders", "--id", "7"};
        List<Supplier<Cli.Result>> ways = List.of(
                () -> restore(ObjectArrays.concat(one, "--yes")),
                () -> answering("y", one),
                () -> answering("y", ObjectArrays.concat(one, "--method=load")),
                () -> answering("y", ObjectArrays.concat(one, "--method=rewind")));

        for (Supplier<Cli.Result> way : ways) {
            shop.update("orders", "{_id: {$in: [7, 8]}}", "{$set: {later: 1}}");
            assertThat(way.get().succeeded().err()).contains("Route: documents");
            assertThat(shop.collection("orders").find(Filters.exists("later")))
                    .map(order -> order.getInt32("_id").getValue())
                    .containsExactly(8);
        }

        assertThat(restore(ObjectArrays.concat(one, "--dry-run")).succeeded().out())
                .containsPattern("shop.orders +replace +1 ");
        shop.update("orders", "{_id: 8}", "{$unset: {later: 1}}");
        shop.restoring().assertHolds(good);
    }

    private static Cli.Result restore(String... options) {
        return sandbox.cli().run(Rewinding.restore(good, options));
    }

    private static Cli.Result answering(String answer, String... options) {
        Cli cli = sandbox.cli();
        String pipeline = "echo '%s' | '%s' %s"
                .formatted(answer, cli.program(), String.join(" ", Rewinding.restore(good, options)));
        return Cli.of(Path.of("/bin/sh"), cli.environment(), cli.logs()).run("-c", pipeline);
    }
}
