package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's command copies a restored collection under a new UUID. */
final class NewUuidIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String INDEX = "{createIndexes: '%s', indexes: [{key: {at: 1}, name: 'at'%s}]}";
    private static final String EXPIRY = "\"expireAfterSeconds\": 86400";

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
        sandbox.cluster()
                .config()
                .primary()
                .admin(new Document("setParameter", 1).append("reshardingMinimumOperationDurationMillis", 0));
    }

    @Test
    void aPausedExpiryFollowsACopyAndNoMereNamesake() {
        Rewinding app = Rewinding.in(sandbox, "app");
        Rewinding other = Rewinding.in(sandbox, "other");
        app.shardByK("resharded");
        for (String name : List.of("moved", "resharded", "renamed", "recreated", "replaced")) {
            app.insert(name, 3, i -> "{_id: %d, k: %d}".formatted(i, i));
            app.run(INDEX.formatted(name, ", expireAfterSeconds: 86400"));
        }
        app.restoring().restore(app.remember(), "--only", "app", "--keep-ttl-paused");

        app.admin("{reshardCollection: 'app.resharded', key: {_id: 1}, numInitialChunks: 1}");
        app.admin("{renameCollection: 'app.renamed', to: 'other.renamed'}");
        app.collection("recreated").drop();
        List.of("recreated", "newcomer").forEach(name -> app.run(INDEX.formatted(name, "")));
        app.admin("{renameCollection: 'app.newcomer', to: 'app.replaced', dropTarget: true}");
        app.admin("{movePrimary: 'app', to: '%s'}".formatted(app.shard(1)));

        assertThat(sandbox.cli().json("resume-ttl").getList("resumed", String.class))
                .containsExactly("app.moved", "app.resharded", "other.renamed");
        assertThat(List.of(indexes(app, "moved"), indexes(app, "resharded"), indexes(other, "renamed")))
                .allMatch(listed -> listed.contains(EXPIRY));
        assertThat(indexes(app, "recreated") + indexes(app, "replaced")).doesNotContain(EXPIRY);
    }

    /** The rename of {@code slow.orders} is held, as only a sharded collection's goes through a router. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMovePrimaryDuringTheSwitchLeavesTheClusterRestoredAndInUse(boolean alreadySwitched) {
        Rewinding shop = Rewinding.in(sandbox, "shop" + alreadySwitched);
        shop.insert("orders", 2, i -> "{_id: %d}".formatted(i));
        shop.run(INDEX.formatted("orders", ", expireAfterSeconds: 86400"));
        shop.run("{create: 'all', viewOn: 'orders', pipeline: []}");
        Rewinding slow = Rewinding.in(sandbox, "slow" + alreadySwitched);
        slow.shardByK("orders");
        Snapshot good = shop.remember();
        shop.delete("orders", "{_id: 1}");
        if (!alreadySwitched) {
            slow.shardByK("surplus"); // Drops come before any rename.
        }
        Cli.Running restore;
        try (Trap held = Trap.on(
                sandbox.cluster().routers().getFirst().client(), alreadySwitched ? "renameCollection" : "drop")) {
            restore = shop.restoring().start(good);
            held.awaitHits(1);
            Await.until(
                    "the other rename", () -> shop.collection("orders").countDocuments() == (alreadySwitched ? 2 : 1));
            shop.admin("{movePrimary: '%s', to: '%s'}".formatted(shop.db(), shop.shard(1)));
        }

        Cli.Result result = restore.await();
        assertThat(result.status()).isOne();
        assertThat(result.json().getString("reason"))
                .startsWith("every document is restored")
                .contains("movePrimary");
        shop.admin("{movePrimary: '%s', to: '%s'}".formatted(shop.db(), shop.shard(0)));
        shop.restoring().assertHolds(good);
    }

    /** The move takes along what is rewound in place and what is staged. A second one spoils the staging that replaces that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovePrimaryDuringTheRewriteMakesARewindStageAgain(boolean twice) {
        Rewinding db = Rewinding.in(sandbox, "rewritten" + twice);
        List.of("kept", "dropped").forEach(name -> db.insert(name, 2, "{_id: %d}"::formatted));
        db.run("{create: 'all', viewOn: 'kept', pipeline: []}");
        Rewinding slow = Rewinding.in(sandbox, "held" + twice);
        slow.shardByK("orders");
        Snapshot good = db.remember();
        db.delete("kept", "{_id: 1}");
        db.collection("dropped").drop();
        if (twice) {
            db.collection("kept").drop(); // Or its load would be the first to be held.
        }
        slow.insert("orders", 1, _ -> "{k: 1}");
        Cli.Running restore;
        try (Trap fill = holdFill(1)) {
            try (Trap rewrite = holdRewrite(slow)) {
                restore = db.start(good);
                rewrite.awaitHits(1);
                movePrimary(db, 1);
            }
            if (twice) {
                fill.awaitHits(1);
                movePrimary(db, 0);
            }
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("To undo it");
        movePrimary(db, 0);
        db.restoring().assertHolds(good);
        assertThat(sandbox.cli().run("events").out())
                .contains(twice ? "after a client's movePrimary" : "staging again");
    }

    /** A text index, say, would keep writes blocked for as long as it takes to build. */
    @Test
    @ExpectedFailure("A collection that a rewind has to load after its rewrite has begun is loaded with writes blocked")
    void aCollectionThatIsMovedDuringTheRewriteIsNotLoadedUnderTheBlock() {
        Set<String> staged =
                Given.value(() -> stagedUnderTheBlock(rewindBesideAMove().time()));

        assertThat(staged).isEmpty();
    }

    private static Snapshot rewindBesideAMove() {
        Rewinding db = Rewinding.in(sandbox, "unharmed");
        db.insert("notes", 2, "{_id: %d}"::formatted);
        Rewinding slow = Rewinding.in(sandbox, "harmed");
        slow.shardByK("orders");
        Snapshot good = db.remember();
        slow.insert("orders", 1, _ -> "{k: 1}");
        Cli.Running restore;
        try (Trap rewrite = holdRewrite(slow)) {
            restore = db.start(good);
            rewrite.awaitHits(1);
            movePrimary(db, 1);
        }

        restore.await().succeeded();
        return good;
    }

    /** The staging collections that got documents while the second shard blocked writes, by its oplog. */
    private static Set<String> stagedUnderTheBlock(BsonTimestamp since) {
        Set<String> staged = new TreeSet<>();
        boolean blocked = false;
        boolean sawBlock = false;
        for (Document entry : sandbox.cluster()
                .shard(1)
                .primary()
                .client()
                .getDatabase("local")
                .getCollection("oplog.rs")
                .find(Filters.gt("ts", since))) {
            if (entry.getString("ns").equals("config.user_writes_critical_sections")) {
                blocked = !entry.getString("op").equals("d");
                sawBlock |= blocked;
            } else if (blocked) {
                entry.get("o", Document.class).getList("applyOps", Document.class, List.of(entry)).stream()
                        .filter(write -> write.getString("op").equals("i"))
                        .map(write -> write.getString("ns"))
                        .filter(name -> name.contains("cutline.staging"))
                        .forEach(staged::add);
            }
        }
        assertThat(sawBlock).as("the shard's oplog shows a write block").isTrue();
        assertThat(blocked).as("the block is still on").isFalse();
        return staged;
    }

    /** The move creates each sharded collection on the new primary, under the UUID that it has. */
    @Test
    void aMoveOfADatabaseWithShardedCollectionsLeavesAPartialRewindItsUndo() {
        Rewinding db = Rewinding.in(sandbox, "partly");
        db.insert("kept", 2, "{_id: %d}"::formatted);
        db.admin("{shardCollection: 'partly.orders', key: {k: 1}}");
        db.run(INDEX.formatted("orders", ""));
        Snapshot good = db.remember();
        db.insert("orders", 1, _ -> "{k: 1}");
        db.admin("{shardCollection: 'partly.surplus', key: {k: 1}}");
        Cli.Running restore;
        try (Trap rewrite = holdRewrite(db)) {
            restore = db.start(good, "--only", db.db());
            rewrite.awaitHits(1);
            movePrimary(db, 1);
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("To undo it");
    }

    /** Each move spoils the staging that the last one called for. A write past the block then needs one more round. */
    @Test
    void aRewindOutlastsAnyNumberOfMoves() {
        Rewinding db = Rewinding.in(sandbox, "restless");
        db.insert("dropped", 2, "{_id: %d}"::formatted);
        Rewinding slow = Rewinding.in(sandbox, "heldLong");
        slow.shardByK("orders");
        Snapshot good = db.remember();
        db.collection("dropped").drop();
        slow.insert("orders", 1, _ -> "{k: 1}");
        Cli.Running restore;
        Trap held = holdRewrite(slow);
        try {
            restore = db.start(good);
            for (int move = 1; move <= 6; move++) {
                try (Trap reached = held) {
                    reached.awaitHits(1);
                    held = holdFill(move % 2);
                    movePrimary(db, move % 2);
                }
            }
            held.awaitHits(1);
            insertPastTheBlock(slow, "orders");
        } finally {
            held.close();
        }

        assertThat(restore.await().succeeded().json().getString("reason"))
                .contains("cannot be undone exactly", "heldLong.orders");
        db.restoring().assertHolds(good);
    }

    @Test
    void aWriteThatAMoveTookAlongStillDeniesTheUndo() {
        Rewinding db = Rewinding.in(sandbox, "takenAlong");
        db.insert("kept", 1, "{_id: %d}"::formatted);
        Rewinding slow = Rewinding.in(sandbox, "heldOnce");
        slow.shardByK("orders");
        Snapshot good = db.remember();
        slow.insert("orders", 1, _ -> "{k: 1}");
        Cli.Running restore;
        try (Trap rewrite = holdRewrite(slow)) {
            restore = db.start(good);
            rewrite.awaitHits(1);
            insertPastTheBlock(db, "kept");
            movePrimary(db, 1);
        }

        assertThat(restore.await().succeeded().json().getString("reason"))
                .contains("cannot be undone exactly", "takenAlong.kept");
    }

    private static void insertPastTheBlock(Rewinding db, String collection) {
        Menagerie.run(
                sandbox.cluster().shard(0).primary().client(),
                db.db(),
                "{insert: '%s', documents: [{k: 2}], mayBypassWriteBlocking: true}".formatted(collection));
    }

    private static Trap holdRewrite(Rewinding db) {
        return Trap.on(
                sandbox.cluster().shard(0).primary().client(), "delete", "namespace: '%s.orders'".formatted(db.db()));
    }

    private static Trap holdFill(int shard) {
        return Trap.on(sandbox.cluster().shard(shard).primary().client(), "insert");
    }

    private static void movePrimary(Rewinding db, int shard) {
        db.admin("{movePrimary: '%s', to: '%s'}".formatted(db.db(), db.shard(shard)));
    }

    private static String indexes(Rewinding db, String collection) {
        return db.run("{listIndexes: '%s'}".formatted(collection)).toJson();
    }
}
