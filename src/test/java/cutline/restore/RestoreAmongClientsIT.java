package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients make collections and views while a partial restore, which does not block them, is at work. */
class RestoreAmongClientsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration OFTEN = Duration.ofMillis(50);

    private static Sandbox sandbox;
    private static Restoring cluster;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(1).members(1).testCommands());
        cluster = new Restoring(sandbox);
        run("admin", "{shardCollection: 'shop.orders', key: {_id: 1}}");
        run("shop", "{insert: 'orders', documents: [{_id: 1}]}");
        run("shop", "{insert: 'carts', documents: [{_id: 1}]}");
        run("shop", "{create: 'visits', timeseries: {timeField: 't'}}");
        run("shop", "{insert: 'visits', documents: [{t: {$date: 0}, old: true}]}");
        run("shop", "{create: 'all', viewOn: 'orders', pipeline: []}");
        run("shop", "{create: 'open', viewOn: 'orders', pipeline: []}");
        run("shop", "{insert: 'system.js', documents: [{_id: 'one', value: 1}]}");
        Rewinding.backedUp(sandbox);
        good = cluster.remember();
    }

    @Test
    void aCopyKeepsWhatAClientHasMadeBesideItAndLeavesNoHoleInTheWindow() {
        int spans = spans();
        Cli.Running restore = copyShop("beside", () -> {
            run("beside", "{insert: 'notes', documents: [{_id: 1}]}");
            run("beside", "{create: 'mine', viewOn: 'notes', pipeline: []}");
            run("beside", "{insert: 'system.js', documents: [{_id: 'two', value: 2}]}");
        });

        restore.await().succeeded();
        assertThat(count("beside", "mine")).isOne();
        assertThat(count("beside", "open")).isOne();
        assertThat(count("beside", "visits")).isOne();
        assertThat(count("beside", "system.js")).isEqualTo(2);
        cluster.remember();
        assertThat(spans()).isEqualTo(spans);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            first  | carts  | insert: 'carts', documents: [{_id: 'mine'}]
            second | visits | insert: 'visits', documents: [{_id: 'mine'}]
            third  | open   | create: 'open', viewOn: 'other', pipeline: []
            fourth | carts  | create: 'carts', viewOn: 'other', pipeline: []
            """)
    void aCopyWhoseNameWasTakenMeanwhileChangesNothing(String db, String name, String command) {
        List<Snapshot> theirs = new ArrayList<>();
        Cli.Result failed = copyShop(db, () -> {
                    run(db, "{" + command + "}");
                    theirs.add(cluster.judge().now().only(namespace -> namespace.equals(db + "." + name)));
                })
                .await();

        assertThat(failed.status()).as(failed.toString()).isIn(1, 3);
        assertThat(failed.json().getString("reason")).contains(db + "." + name, "No live data was changed");
        assertThat(names(db)).filteredOn(each -> !each.equals("system.views")).containsExactly(name);
        assertThat(theirs.getFirst().differencesTo(cluster.judge().now().only((db + "." + name)::equals)))
                .isEmpty();
        sandbox.cli().json("backup");
    }

    @Test
    void aCopyThatFailsInTheSwitchKeepsWhatClientsMayHaveWrittenTo() {
        Cli.Running restore;
        try (Trap rename = Trap.on(cluster.client(), "renameCollection")) {
            restore = cluster.start(good, "--only", "shop", "--as", "kept");
            rename.awaitHits(1);
            run("kept", "{create: 'open', viewOn: 'other', pipeline: []}");
        }
        Cli.Result failed = restore.await();

        assertThat(failed.status()).as(failed.toString()).isEqualTo(1);
        assertThat(failed.json().getString("reason")).contains("Part of the copy may be in kept");
        assertThat(names("kept")).contains("carts", "orders").noneMatch(name -> name.contains("staging"));
        sandbox.cli().json("backup");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{insert: 'carts', documents: [{_id: 'paid'}]}",
                "{delete: 'carts', deletes: [{q: {}, limit: 0}]}",
                "{create: 'newer', viewOn: 'carts', pipeline: []}"
            })
    void aWiderRepairIsRefusedOnceAClientHasWrittenBesideTheMixture(String write) {
        leaveOrdersMixed();
        run("shop", write);
        Snapshot written = besideOrders();

        Cli.Result wider = cluster.attempt(good, "--only", "shop");
        Snapshot afterwards = besideOrders();
        cluster.restore(good, "--only", "shop.orders");
        cluster.restore(good, "--only", "shop");

        assertThat(wider.status()).as(wider.toString()).isEqualTo(3);
        assertThat(wider.err()).contains("beyond shop.orders", "--no-undo");
        assertThat(written.differencesTo(afterwards)).isEmpty();
    }

    @Test
    void orHasIndexedWhatTheFailedRestoreLeftOut() {
        String[] allButCarts = {"--only", "shop", "--except", "shop.carts"};
        leaveMixed(allButCarts);
        run("shop", "{createIndexes: 'carts', indexes: [{key: {owner: 1}, name: 'newer'}]}");

        Cli.Result wider = cluster.attempt(good, "--only", "shop");
        cluster.restore(good, allButCarts);
        cluster.restore(good, "--only", "shop");

        assertThat(wider.status()).as(wider.toString()).isEqualTo(3);
        assertThat(wider.err()).contains("beyond shop except shop.carts", "--no-undo");
    }

    private static Snapshot besideOrders() {
        return cluster.judge().now().only(Set.of("shop.carts", "shop.newer")::contains);
    }

    @Test
    void butNotIfNoneHas() {
        leaveOrdersMixed();

        cluster.restore(good, "--only", "shop");

        assertThat(count("shop", "carts", "{_id: 1}")).isOne();
    }

    private static void leaveOrdersMixed() {
        leaveMixed("--only", "shop.orders");
    }

    private static void leaveMixed(String... scope) {
        run(
                "admin",
                "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['renameCollection'],"
                        + " errorCode: 8, appName: 'cutline'}}");
        assertThat(cluster.attempt(good, scope).err()).contains("mixed state");
    }

    @Test
    void anOutIntoWhatIsLeftOutEndsWhole() {
        Cli.Result restore = duringAnOut(() -> cluster.attempt(good, "--only", "shop", "--except", "shop.report"));
        long reported = count("shop", "report");
        run("shop", "{drop: 'report'}");

        restore.succeeded();
        assertThat(reported).isOne();
    }

    @Test
    void oneIntoWhatIsRestoredIsSeenInItsGetMore() {
        Cli.Result restore = duringAnOut(() -> cluster.attempt(good, "--only", "shop"));
        run("shop", "{drop: 'report'}");

        assertThat(restore.status()).as(restore.toString()).isEqualTo(3);
        assertThat(restore.err()).contains("$out on shop.report");
    }

    private static Cli.Result duringAnOut(Supplier<Cli.Result> restore) {
        run("shop", "{create: 'report'}");
        try (HeldOut out = new HeldOut(sandbox.cluster().shard(0).primary())) {
            Cli.Result result = restore.get();
            assertThat(out.finish()).as("the $out succeeded").isTrue();
            return result;
        }
    }

    @Test
    void aCopyIsRefusedWhileTheClusterIsDirty() {
        leaveOrdersMixed();

        Cli.Result copy = cluster.attempt(good, "--only", "shop.carts", "--as", "shop.orders");
        cluster.restore(good, "--only", "shop.orders");

        assertThat(copy.status()).as(copy.toString()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void anApplicationThatKeepsCreatingCollectionsDoesNotFailIt(String method) {
        List.of("carts", "visits", "open").forEach(name -> run("shop", "{drop: '%s'}".formatted(name)));
        run("shop", "{insert: 'orders', documents: [{_id: 2}]}");
        try (RepeatedWrite _ = inserting("events");
                RepeatedWrite _ = inserting("carts");
                RepeatedWrite _ = inserting("visits");
                RepeatedWrite _ = inserting("open")) {
            run("shop", "{insert: 'events', documents: [{old: true}]}");
            sandbox.cli().json(Rewinding.restore(good, "--only", "shop", "--method", method, "--yes"));
        }

        assertThat(count("shop", "open")).isOne();
        assertThat(count("shop", "events", "{old: true}")).isZero();
        assertThat(count("shop", "carts", "{_id: 1}")).isOne();
        assertThat(count("shop", "visits", "{old: true}")).isOne();
        assertThat(cluster.client().getDatabase("shop").listCollections().filter(new Document("name", "visits")))
                .singleElement()
                .extracting(listed -> listed.getString("type"))
                .isEqualTo("timeseries");
        assertThat(cluster.config("user_writes_critical_sections")).isEmpty();
        sandbox.cli().json("backup");
    }

    private static RepeatedWrite inserting(String name) {
        return new RepeatedWrite(
                OFTEN, () -> Menagerie.insert(cluster.client(), "shop", name, 1, _ -> "{t: {$date: 9}}"));
    }

    /** {@code meanwhile} runs while the copy is being filled. */
    private static Cli.Running copyShop(String as, Runnable meanwhile) {
        try (Trap fill = Trap.on(sandbox.cluster().shard(0).primary().client(), "insert")) {
            Cli.Running restore = cluster.start(good, "--only", "shop", "--as", as);
            fill.awaitHits(1);
            meanwhile.run();
            return restore;
        }
    }

    private static int spans() {
        return sandbox.cli().json("list").getList("restorable", Document.class).size();
    }

    private static List<String> names(String db) {
        return cluster.client().getDatabase(db).listCollectionNames().into(new ArrayList<>());
    }

    private static long count(String db, String name) {
        return count(db, name, "{}");
    }

    private static long count(String db, String name, String filter) {
        return Menagerie.collection(cluster.client(), db, name).countDocuments(BsonDocument.parse(filter));
    }

    private static void run(String db, String command) {
        assertThat(Menagerie.run(cluster.client(), db, command)).doesNotContainKey("writeErrors");
    }
}
