package cutline.restore;

import static cutline.restore.Attempts.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import cutline.base.ClusterTime;
import cutline.control.RecoveryEstimate;
import cutline.control.Rows;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A second cluster is filled from production's store a part at a time, while it keeps a database of its own. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class StagedRecoveryIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox production;
    private static Sandbox staging;
    private static Snapshot good;

    @BeforeAll
    static void start() {
        production = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        staging = LAB.sandbox(ClusterSpec.sharded(1).members(1));
        Rewinding app = Rewinding.in(production, "app");
        app.shardByK("orders");
        app.move("orders", 10, 20, 1, true);
        app.insert("orders", 30, i -> "{_id: %d, k: %d}".formatted(i, i));
        app.insert("users", 5, i -> "{_id: %d, name: 'n%d'}".formatted(i, i));
        app.run("{createIndexes: 'users', indexes: [{key: {name: 1}, name: 'name_1', unique: true}]}");
        app.run("{create: 'log_1', timeseries: {timeField: 't'}, expireAfterSeconds: 86400}");
        app.insert("log_1", 3, i -> "{t: {$date: %d}}".formatted(System.currentTimeMillis() + i));
        app.run("{create: 'recent', capped: true, size: 100000}");
        app.insert("recent", 3, i -> "{_id: %d}".formatted(3 - i));
        app.run("{create: 'names', viewOn: 'users', pipeline: [{$project: {name: 1}}]}");
        for (String service : List.of("svc1", "svc2")) {
            Rewinding.in(production, service).insert("things", 2, i -> "{_id: %d}".formatted(i));
        }
        app.insert("cache", 1, _ -> "{_id: 0}");
        app.run("{createIndexes: 'users', indexes: [{key: {seen: 1}, name: 'seen_1', expireAfterSeconds: 60}]}");
        app.admin("{addShardToZone: '%s', zone: 'eu'}".formatted(app.shard(1)));
        app.admin("{updateZoneKeyRange: 'app.orders', min: {k: 10}, max: {k: 20}, zone: 'eu'}");
        production.init("--exclude", "app.cache");
        production.cli().json("backup");
        good = app.remember();
    }

    @Test
    @Order(1)
    void theFirstCollectionKeepsItsClientsWhileTheRestComesBack() throws Exception {
        Rewinding.in(staging, "qa").insert("own", 1, _ -> "{_id: 0}");
        Rewinding.in(staging, "stale").insert("old", 1, _ -> "{_id: 0}");
        refresh("--only", "app.orders").succeeded();
        Rewinding app = new Rewinding(staging, "app");

        CompletableFuture<Cli.Result> rest = CompletableFuture.supplyAsync(
                () -> refresh("--except", "app.ord*", "--except", "qa", "--keep-ttl-paused"));
        int written = 0;
        while (!rest.isDone()) {
            app.insert("orders", 1, _ -> "{k: 99}");
            written++;
            Thread.sleep(10);
        }

        Document done = rest.get().succeeded().json();
        assertThat(done.getDouble("seconds")).isPositive();
        assertThat(done.getList("collections", Document.class))
                .contains(Document.parse("{name: 'app.users', verified: 'loaded', documents: 5, indexes: 3}")
                        .append("loadedOn", null)
                        .append("whyLoaded", null));
        assertThat(done)
                .containsEntry("blockedSeconds", null)
                .containsEntry("scope", "the cluster except qa, app.ord*");
        assertThat(app.collection("orders").countDocuments()).isEqualTo(30 + written);
        assertThat(app.collection("names").countDocuments()).isEqualTo(5);
        assertThat(app.collection("log_1").countDocuments()).isEqualTo(3);
        assertThat(app.restoring().client().listDatabaseNames())
                .contains("qa", "svc1", "svc2")
                .doesNotContain("stale");
        app.delete("orders", "{k: 99}");
    }

    @Test
    @Order(2)
    void verifyPassesOnlyWhileTheClusterEqualsItsSource() {
        Document equal = verify("--except", "qa").succeeded().json();
        assertThat(equal).containsEntry("excluded", List.of("app.cache"));
        assertThat(equal.getList("collections", Document.class)).hasSize(7);

        Rewinding app = new Rewinding(staging, "app");
        app.update("orders", "{_id: 3}", "{$set: {paid: true}}");
        app.admin("{updateZoneKeyRange: 'app.orders', min: {k: 10}, max: {k: 20}, zone: null}");
        app.run("{dropIndexes: 'users', index: 'name_1'}");
        app.run("{collMod: 'users', validationLevel: 'moderate'}");
        app.run("{collMod: 'names', viewOn: 'users', pipeline: []}");
        app.run("{drop: 'log_1'}");
        app.run("{drop: 'recent'}");
        app.run("{create: 'recent', capped: true, size: 100000}");
        app.insert("recent", 3, i -> "{_id: %d}".formatted(i + 1));
        new Rewinding(staging, "svc1").delete("things", "{_id: 0}");
        app.admin("{shardCollection: 'svc2.things', key: {_id: 1}}");
        Cli.Result different = verify();

        assertThat(different.status()).isEqualTo(1);
        assertThat(different.json().getList("differences", String.class))
                .containsExactly(
                        "app.log_1: the cluster lacks it",
                        "app.names: the view is defined otherwise",
                        "app.orders: its zone ranges differ",
                        "app.orders: its documents differ in content",
                        "app.recent: its documents differ in content or order",
                        "app.users: its option validationLevel differs",
                        "app.users: its index name_1 is missing",
                        "qa.own: the backup lacks it",
                        "svc1.things: it has 1 document, and the backup 2",
                        "svc2.things: its shard key differs");
        assertThat(staging.cli().json("list").getList("restores", Document.class))
                .extracting(restore -> restore.getString("scope"))
                .containsExactly("app.orders", "the cluster except qa, app.ord*");
    }

    @Test
    @Order(3)
    void aSlipInAPatternChangesNothing() {
        assertRefused(refresh("--except", "qq"), "--except 'qq' matches nothing");
        assertRefused(refresh("--only", "q*"), "matches nothing that can be restored");
        assertRefused(refresh("--only", "svc*", "--except", "s*"), "nothing to restore");
        assertThat(new Rewinding(staging, "qa").collection("own").countDocuments())
                .isEqualTo(1);
    }

    @Test
    @Order(4)
    void aRewindByPatternsSparesWhatIsExcludedAndCanBeUndone() {
        Rewinding app = new Rewinding(production, "app");
        app.insert("log_1", 1, _ -> "{t: {$date: %d}}".formatted(System.currentTimeMillis()));
        app.insert("cache", 1, _ -> "{_id: 1}");
        app.run("{create: 'log_view', viewOn: 'users', pipeline: []}");
        Snapshot wanted = app.remember();
        app.delete("users", "{}");
        new Rewinding(production, "svc2").run("{dropDatabase: 1}");
        Rewinding.in(production, "svc3").insert("things", 1, _ -> "{_id: 0}");
        Snapshot damaged = app.remember();
        String[] chosen = {"--only", "svc*", "--only", "a*.*e*", "--except", "*.log_*"};

        Document done = new Restoring(production, "rewind").restore(good, chosen);

        app.restoring().assertHolds(wanted);
        assertThat(done.getString("reason")).contains("left alone: app.cache.", "with the same --only and --except");
        assertThat(done.getList("collections", Document.class))
                .extracting(each -> each.get("name") + " " + each.get("verified"))
                .contains("svc1.things rewound", "svc2.things loaded");
        assertThat(production.cli().run("list").succeeded().out())
                .containsPattern(done.getString("id") + " +done .* rewind");
        Attempts.undo(production, done, chosen);
        app.restoring().assertHolds(damaged);
    }

    @Test
    @Order(5)
    void statusSaysWhetherARecoveryWouldMeetItsObjective() {
        production.cli().json("init", "--objective", "1s", "--check-every", "30d");

        Document status = Await.value(
                "an estimate",
                () -> Optional.of(production.cli().json("status"))
                        .filter(shown ->
                                shown.getEmbedded(List.of("recovery", "estimateSeconds"), Number.class) != null));

        assertThat(status.get("recovery", Document.class)).containsEntry("objectiveSeconds", 1);
        // So little data can be forecast at under two seconds, and no objective is shorter than one.
        RecoveryEstimate.rows(LAB.closing(Cluster.connect(
                                new ConnectionString(production.cluster().uri())))
                        .control())
                .update(
                        Rows.ONLY,
                        made -> new RecoveryEstimate(
                                made.basis(), made.duration().plusSeconds(2), made.method(), made.bound()));
        assertThat(production.cli().json("status").get("attention").toString())
                .contains("would miss the objective of 1s", "bound by");
        assertThat(production.cli().json("init", "--objective", "10h")).containsEntry("checkEverySeconds", 30 * 86_400);
        assertThat(production.cli().run("status").out()).contains("Recovery").doesNotContain("would miss");
    }

    @Test
    @Order(6)
    void statusShowsHowFarAnIndexBuildHasGot() {
        Rewinding big = Rewinding.in(production, "big");
        // A small collection gets its indexes before its documents.
        big.insert("users", 5, i -> "{_id: %d, name: 'n%d', photo: '%s'}".formatted(i, i, "x".repeat(1_500_000)));
        big.run("{createIndexes: 'users', indexes: [{key: {name: 1}, name: 'name_1'}]}");
        Snapshot indexed = big.remember();
        List<Node> members = production.cluster().members();
        Document hang = Document.parse(
                "{configureFailPoint: 'hangIndexBuildDuringCollectionScanPhaseBeforeInsertion', mode: 'alwaysOn', data: {fieldsToMatch: {name: 'n3'}}}");
        members.forEach(member -> member.admin(hang));
        Cli.Running restore = new Restoring(production).start(indexed, "--only", "big.users");
        try {
            // A load inserts side by side, so the build may meet that document at any of five places.
            Await.until(
                    "the build's share",
                    () -> production
                            .cli()
                            .json("status")
                            .toJson()
                            .matches(".*name_1 of big.users [2468]?0% scanned.*"));
            Await.until(
                    "the leader's forecast",
                    () -> new Restoring(production)
                            .client()
                            .getDatabase("admin")
                            .getCollection("cutline.state")
                            .find(new Document("_id", "forecast"))
                            .first()
                            .toJson()
                            .contains(production
                                    .cli()
                                    .json("status")
                                    .getEmbedded(List.of("operation", "id"), String.class)));
        } finally {
            members.forEach(member -> member.admin(hang.append("mode", "off")));
        }

        assertThat(restore.await().succeeded().json().getInteger("forecastSeconds"))
                .isPositive();
    }

    private static Cli.Result refresh(String... options) {
        return new Restoring(staging)
                .attempt(good, ObjectArrays.concat(new Restoring(production).asSource(), options, String.class));
    }

    private static Cli.Result verify(String... options) {
        String[] verify = {
            "verify", "--json", "--time", ClusterTime.of(good.time()).toString()
        };
        return staging.cli()
                .run(Stream.of(verify, new Restoring(production).asSource(), options)
                        .flatMap(Stream::of)
                        .toArray(String[]::new));
    }
}
