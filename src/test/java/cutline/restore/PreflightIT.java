package cutline.restore;

import static cutline.restore.Attempts.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What would stop a restore half-way is refused before anything changes. Each test has a database of its own. */
final class PreflightIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String TTL_BUILD =
            "{createIndexes: 'orders', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 60}]}";

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
    }

    @Test
    void aViewThatCannotStandBesideTheLiveOnesIsRefused() {
        Rewinding db = Rewinding.in(sandbox, "views");
        db.insert("orders", 3, _ -> "{}");
        db.run("{create: 'orders_v2', viewOn: 'orders', pipeline: []}");
        db.run("{create: 'joined', viewOn: 'base', pipeline: [{$facet: {all: [{$unionWith: 'other'}]}}]}");
        db.run("{create: 'french', viewOn: 'base', pipeline: [], collation: {locale: 'fr'}}");
        Snapshot good = db.remember();
        db.run("{drop: 'orders_v2'}");
        db.rename("orders", "orders_v2");
        db.run("{create: 'orders', viewOn: 'orders_v2', pipeline: []}");
        db.run("{collMod: 'joined', viewOn: 'base', pipeline: []}");
        db.run("{create: 'other', viewOn: 'joined', pipeline: []}");
        db.run("{drop: 'french'}");
        db.run("{create: 'plain', viewOn: 'french', pipeline: []}");
        Snapshot live = db.remember();

        assertRefused(restore(good, "--only", "views.orders_v2"), "cycle", "views.orders]");
        assertRefused(restore(good, "--only", "views.joined", "--method", "rewind"), "cycle", "views.other");
        assertRefused(restore(good, "--only", "views.french", "--dry-run"), "views.plain", "collation");
        assertRefused(restore(good, "--only", "views.french", "--as", "views.base"), "cycle");

        db.restoring().assertHolds(live);
    }

    @Test
    void bucketsThatTheServerLeftWithoutTheirViewComeBackSo() {
        Rewinding db = Rewinding.in(sandbox, "viewless");
        db.run("{create: 'look', viewOn: 'series', pipeline: []}");
        assertThatThrownBy(() -> db.run("{create: 'series', timeseries: {timeField: 't'}, collation: {locale: 'fr'}}"))
                .hasMessageContaining("collation");
        Snapshot good = db.remember();
        assertThat(good.namespaces())
                .containsKey("viewless.system.buckets.series")
                .doesNotContainKey("viewless.series");
        db.run("{dropDatabase: 1}");

        restore(good, "--only", "viewless").succeeded();

        db.restoring().assertHolds(good);
    }

    @Test
    void aHashedRangeThatWasMovedAtAPlainNumberLoads() {
        Rewinding db = Rewinding.in(sandbox, "hashed");
        db.admin("{shardCollection: 'hashed.orders', key: {k: 'hashed'}}");
        db.insert("orders", 20, i -> "{k: %d}".formatted(i));
        db.move("orders", 5, 1000, 0, true);
        db.move("orders", 1000, 2000, 1, true);
        Snapshot good = db.remember();
        db.run("{drop: 'orders'}");

        restore(good, "--only", "hashed").succeeded();

        db.restoring().assertHolds(good);
    }

    @Test
    void aViewComesBackThoughTheAgentsMayNotRunItsPipeline() {
        Rewinding db = Rewinding.in(sandbox, "statistics");
        db.insert("orders", 3, _ -> "{}");
        try (MongoClient administrator = MongoClients.create(sandbox.cluster().administratorUri())) {
            Menagerie.run(
                    administrator, "statistics", "{create: 'usage', viewOn: 'orders', pipeline: [{$indexStats: {}}]}");
        }
        Snapshot good = db.remember();
        db.run("{drop: 'usage'}");

        restore(good, "--only", "statistics").succeeded();

        db.restoring().assertHolds(good);
    }

    /** As a view does that uses a stage which a later MongoDB has removed. */
    @Test
    void aViewThatTheServerNoLongerAcceptsIsRefused() {
        Rewinding db = Rewinding.in(sandbox, "retired");
        db.insert("orders", 3, _ -> "{}");
        db.run("{create: 'old', viewOn: 'orders', pipeline: []}");
        Menagerie.run(shard(), "admin", """
                {applyOps: [{op: 'u', ns: 'retired.system.views', o2: {_id: 'retired.old'},
                             o: {_id: 'retired.old', viewOn: 'orders', pipeline: [{$retired: {}}]}}]}""");
        Snapshot good = db.remember();
        db.run("{drop: 'old'}");
        db.delete("orders", "{}");
        Snapshot live = db.remember();

        assertRefused(restore(good, "--only", "retired"), "retired.old", "$retired");
        db.restoring().assertHolds(live);
    }

    @Test
    void anIndexThatTheServerNoLongerAcceptsIsRefusedBeforeARewindBegins() {
        Rewinding db = Rewinding.in(sandbox, "indexed");
        db.insert("orders", 3, _ -> "{}");
        db.run("{createIndexes: 'orders', indexes: [{key: {a: 1}, name: 'a'}]}");
        Snapshot good = db.remember();
        db.run("{dropIndexes: 'orders', index: 'a'}");
        db.delete("orders", "{}");
        Snapshot live = db.remember();

        Menagerie.run(shard(), "admin", """
                {configureFailPoint: 'failCommand', mode: 'alwaysOn',
                 data: {failCommands: ['createIndexes'], errorCode: 67, appName: 'cutline'}}""");
        try {
            assertRefused(restore(good, "--only", "indexed", "--method", "rewind"), "indexed.orders", "createIndexes");
        } finally {
            Menagerie.run(shard(), "admin", "{configureFailPoint: 'failCommand', mode: 'off'}");
        }
        db.restoring().assertHolds(live);
    }

    @Test
    void aViewThatIsMadeWhileTheRestorePreparesIsSeenToo() {
        Rewinding db = Rewinding.in(sandbox, "late_view");
        db.insert("data", 3, _ -> "{}");
        db.run("{create: 'one', viewOn: 'two', pipeline: []}");
        Snapshot good = db.remember();
        db.run("{collMod: 'one', viewOn: 'data', pipeline: []}");

        Cli.Running restore;
        try (Trap filling = Trap.on(shard(), "insert")) {
            restore = db.restoring().start(good, "--only", "late_view.one", "--only", "late_view.data");
            filling.awaitHits(1);
            db.run("{create: 'two', viewOn: 'one', pipeline: []}");
        }

        assertRefused(restore.await(), "cycle");
        assertThat(db.collection("two").countDocuments()).isEqualTo(3);
    }

    @Test
    void aRunningIndexBuildIsRefusedByNameUnlessItIsOutsideTheScope() {
        Rewinding db = Rewinding.in(sandbox, "building");
        db.insert("orders", 3, _ -> "{}");
        db.insert("notes", 3, _ -> "{}");
        Snapshot good = db.remember();

        try (Held _ = Held.at(shard(), "hangAfterStartingIndexBuildUnlocked", () -> db.run(TTL_BUILD))) {
            String[] named = {"createIndexes on building.orders", "dropIndexes"};
            assertRefused(restore(good, "--only", "building", "--method", "rewind"), named);
            assertRefused(restore(good, "--only", "building.orders", "--method", "load", "--dry-run"), named);
            restore(good, "--only", "building.notes", "--method", "rewind").succeeded();
        }
    }

    @Test
    void anIndexBuildThatBeginsDuringTheLoadIsAwaitedBeforeAnythingChanges() {
        Rewinding db = Rewinding.in(sandbox, "late_build");
        db.insert("orders", 3, _ -> "{}");
        Snapshot good = db.remember();

        Trap filling = Trap.on(shard(), "insert");
        Cli.Running restore = db.restoring().start(good, "--only", "late_build");
        filling.awaitHits(1);
        try (Held _ = Held.at(shard(), "hangAfterStartingIndexBuildUnlocked", () -> db.run(TTL_BUILD))) {
            filling.close();
            Await.until(
                    "status to name the build",
                    Duration.ofSeconds(50),
                    () -> sandbox.cli().run("status").out().contains("createIndexes on late_build.orders"));
            db.insert("orders", 1, _ -> "{}");
        }

        restore.await().succeeded();
        db.restoring().assertHolds(good);
    }

    @Test
    void anIndexBuildThatBeginsAfterTheLastCheckDoesNotHoldUpTheSwitch() {
        Rewinding db = Rewinding.in(sandbox, "last_build");
        db.shardByK("orders");
        db.insert("orders", 3, _ -> "{}");
        Snapshot good = db.remember();

        Trap renaming = Trap.on(db.restoring().client(), "renameCollection");
        Cli.Running restore = db.restoring().start(good, "--only", "last_build");
        renaming.awaitHits(1);
        Runnable aborted = () -> assertThatThrownBy(() -> db.run(TTL_BUILD)).isInstanceOf(MongoException.class);
        try (Held _ = Held.at(shard(), "hangAfterStartingIndexBuild", aborted)) {
            renaming.close();
            assertThat(restore.result()).succeedsWithin(Duration.ofMinutes(1));
        }

        restore.await().succeeded();
        db.restoring().assertHolds(good);
    }

    @Test
    void anIndexBuildThatBeginsAfterARewindsLastCheckDoesNotOutliveIt() {
        Rewinding db = Rewinding.in(sandbox, "rewind_build");
        db.insert("orders", 3, _ -> "{}");
        Snapshot good = db.remember();
        db.insert("orders", 1, _ -> "{}");

        Trap rewriting = Trap.on(shard(), "delete", "namespace: 'rewind_build.orders', appName: 'cutline'");
        Cli.Running restore = db.start(good, "--only", "rewind_build");
        rewriting.awaitHits(1);
        Runnable aborted = () -> assertThatThrownBy(() -> db.run(TTL_BUILD)).isInstanceOf(MongoException.class);
        try (Held _ = Held.at(shard(), "hangAfterStartingIndexBuild", aborted)) {
            rewriting.close();
            restore.await().succeeded();
        }

        db.restoring().assertHolds(good);
    }

    @Test
    void aReshardingStopsEveryRestoreThatMayBlockWrites() {
        Rewinding db = Rewinding.in(sandbox, "resharding");
        db.shardByK("orders");
        db.insert("orders", 10, i -> "{k: %d, j: %d}".formatted(i, i));
        db.insert("notes", 3, _ -> "{}");
        Snapshot good = db.remember();
        CompletableFuture<Void> resharding = CompletableFuture.runAsync(
                () -> db.admin("{reshardCollection: 'resharding.orders', key: {j: 1}, numInitialChunks: 1}"));
        Await.until(
                "the resharding",
                () -> !db.restoring().config("reshardingOperations").isEmpty());

        try {
            assertRefused(restore(good), "reshardCollection on resharding.orders", "abortReshardCollection");
            assertThat(restore(good, "--only", "resharding.notes").succeeded().err())
                    .contains("Route: load");
        } finally {
            db.admin("{abortReshardCollection: 'resharding.orders'}");
            resharding.exceptionally(_ -> null).join();
        }
    }

    @Test
    void aCommandThatHoldsTheDatabaseIsRefusedByName() {
        Rewinding db = Rewinding.in(sandbox, "moving");
        db.insert("orders", 3, _ -> "{}");
        Snapshot good = db.remember();

        try (Held _ =
                Held.at(shard(), "hangBeforeCloningData", () -> db.admin("{movePrimary: 'moving', to: 'shard1'}"))) {
            assertRefused(restore(good, "--only", "moving.orders", "--method", "load"), "movePrimary on moving");
        }
    }

    @Test
    void aRoleThatLacksWhatOnlyTheLastStepNeedsIsRefusedFirst() {
        Rewinding db = Rewinding.in(sandbox, "roles");
        db.insert("orders", 3, _ -> "{}");
        Snapshot good = db.remember();
        db.run("{create: 'look', viewOn: 'orders', pipeline: []}");
        Snapshot live = db.remember();
        String change = "{%s: 'cutlineRestore', privileges: [{resource: {db: '', collection: 'system.views'},"
                + " actions: ['remove']}]}";

        Menagerie.run(shard(), "admin", change.formatted("revokePrivilegesFromRole"));
        try {
            assertRefused(restore(good, "--only", "roles"), "shard0", "remove on", "system.views", "cutline roles");
            db.restoring().assertHolds(live);
            restore(good, "--only", "roles.orders").succeeded();
        } finally {
            Menagerie.run(shard(), "admin", change.formatted("grantPrivilegesToRole"));
        }
    }

    /** A client's command, which waits at one of the server's fail points until this is closed. */
    private record Held(MongoClient server, String point, CompletableFuture<Void> command) implements AutoCloseable {
        static Held at(MongoClient server, String point, Runnable command) {
            long hits = Menagerie.run(server, "admin", "{configureFailPoint: '%s', mode: 'alwaysOn'}".formatted(point))
                    .getNumber("count")
                    .longValue();
            Held held = new Held(server, point, CompletableFuture.runAsync(command));
            Menagerie.run(
                    server,
                    "admin",
                    "{waitForFailPoint: '%s', timesEntered: %d, maxTimeMS: 60000}".formatted(point, hits + 1));
            return held;
        }

        @Override
        public void close() {
            Menagerie.run(server, "admin", "{configureFailPoint: '%s', mode: 'off'}".formatted(point));
            command.join();
        }
    }

    private static MongoClient shard() {
        return sandbox.cluster().shard(0).primary().client();
    }

    private static Cli.Result restore(Snapshot to, String... options) {
        return Attempts.restore(sandbox, to, options);
    }
}
