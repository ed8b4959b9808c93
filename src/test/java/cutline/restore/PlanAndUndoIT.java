package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A plan says all that a restore will do, and the result's advice takes all of it back. Each test has a database of its own. */
final class PlanAndUndoIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static MongoClient administrator;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        sandbox.cluster().setAgentsLevel(Access.ACCOUNTS);
        administrator = LAB.closing(MongoClients.create(sandbox.cluster().administratorUri()));
        Rewinding.backedUp(sandbox);
    }

    @Test
    void thePlanNamesItsClusterAndCountsWhatComesAndGoes() {
        Rewinding db = Rewinding.in(sandbox, "counts");
        db.insert("books", 431, _ -> "{text: '%s'}".formatted("x".repeat(5000)));
        db.insert("codes", 248, _ -> "{}");
        db.insert("system.js", 2, i -> "{_id: 'f%d', value: 1}".formatted(i));
        Snapshot good = db.remember();
        db.insert("codes", 2, _ -> "{}");
        db.insert("later", 7, _ -> "{}");
        db.insert("system.js", 1, _ -> "{_id: 'newer', value: 1}");
        db.update("system.js", "{_id: 'f1'}", "{$set: {value: 2}}");
        db.remember();

        assertThat(plan(good, "--only=counts", "--method=load"))
                .contains(
                        "Cluster to change: "
                                + sandbox.cluster().routers().getFirst().address(),
                        "shard0/")
                .containsPattern("counts.books +load +431 ")
                .containsPattern("counts.codes +load +248 .* discards 250 live documents")
                .containsPattern("counts.later +drop .* discards 7 live documents")
                .contains("Scripts dropped: counts.newer.", "Scripts reset: counts.f1.")
                .contains("is invalidated", "cutline.staging.", "the rest of the cluster stays live");
        assertThat(plan(good, "--only=counts.codes", "--method=rewind"))
                .containsPattern("blocked .*on the whole cluster")
                .doesNotContain("stays live", "Scripts", "invalidated");
    }

    @Test
    void thePlanNamesAZoneThatAShardWillRejoin() {
        Rewinding db = Rewinding.in(sandbox, "zoned");
        db.admin("{addShardToZone: 'shard0', zone: 'EU'}");
        db.shardByK("orders");
        db.admin("{updateZoneKeyRange: 'zoned.orders', min: {k: 0}, max: {k: 10}, zone: 'EU'}");
        db.admin("{updateZoneKeyRange: 'zoned.planned', min: {k: 0}, max: {k: 10}, zone: 'EU'}");
        Snapshot good = db.remember();
        db.run("{drop: 'orders'}");
        db.admin("{updateZoneKeyRange: 'zoned.planned', min: {k: 0}, max: {k: 10}, zone: null}");
        db.admin("{removeShardFromZone: 'shard0', zone: 'EU'}");

        assertThat(plan(good, "--only=zoned"))
                .contains("Shards added to zones: shard0 to EU.", "Not restored: the zone ranges of zoned.planned");
    }

    @Test
    void puttingBackADroppedCollectionCanBeUndoneAsPrinted() {
        Rewinding db = Rewinding.in(sandbox, "dropped");
        List.of("orders", "notes").forEach(name -> db.insert(name, 3, _ -> "{}"));
        Snapshot good = db.remember();
        db.run("{drop: 'orders'}");
        Snapshot before = db.remember();

        Document done = Attempts.restore(sandbox, good, "--only=dropped.orders")
                .succeeded()
                .json();

        assertThat(done.getString("reason")).endsWith("with the same --only.");
        Attempts.assertRefused(Attempts.restore(sandbox, before, "--only=dropped.orders"), "did not exist");
        Attempts.undo(sandbox, done, "--only=dropped.orders");
        db.restoring().assertHolds(before);
    }

    @Test
    void aCollectionThatNoRestoreCouldBringBackIsDroppedOnlyWithoutAnUndo() {
        Rewinding db = Rewinding.in(sandbox, "vault");
        db.insert("notes", 3, _ -> "{}");
        Snapshot good = db.remember();
        Cli.Running load;
        try (Trap fill = Trap.on(sandbox.cluster().shard(0).primary().client(), "insert")) {
            load = sandbox.cli().start(Rewinding.restore(good, "--yes", "--json", "--only=vault", "--method=load"));
            fill.awaitHits(1);
            db.run("{create: 'cards', encryptedFields: {fields: []}}");
        }

        Attempts.assertRefused(load.await(), "vault.cards", "Queryable Encryption");
        Attempts.assertRefused(
                Attempts.restore(sandbox, good, "--only=vault", "--dry-run"), "vault.cards", "--no-undo");
        String from = "--from=" + sandbox.store().url();
        String endpoint = "--endpoint=" + sandbox.store().endpoint();
        Attempts.assertRefused(
                Attempts.restore(sandbox, good, "--only=vault", "--dry-run", from, endpoint),
                "vault.cards",
                "--no-undo");
        Attempts.restore(sandbox, good, "--only=vault", "--except=vault.cards").succeeded();
        assertThat(sandbox.cluster().client().getDatabase("vault").listCollectionNames())
                .contains("cards");

        Attempts.restore(sandbox, good, "--only=vault", "--no-undo").succeeded();
        assertThat(sandbox.cluster().client().getDatabase("vault").listCollectionNames())
                .containsExactly("notes");
    }

    @Test
    void aLoadLeavesNoRoutingCacheBehind() {
        Rewinding db = Rewinding.in(sandbox, "cached");
        db.shardByK("orders");
        db.insert("orders", 3, i -> "{k: %d}".formatted(i));
        Snapshot good = db.remember();

        Attempts.restore(sandbox, good, "--only=cached", "--method=load").succeeded();

        for (int number = 0; number < 2; number++) {
            MongoClient shard = sandbox.cluster().shard(number).primary().client();
            assertThat(shard.getDatabase("config").listCollectionNames())
                    .noneMatch(name -> name.contains(".cutline.staging."));
        }
    }

    @Test
    void accountsAreNamedInThePlanGainNoCutlineRoleAndComeBackAsPrinted() {
        Rewinding db = Rewinding.in(sandbox, "staff");
        db.insert("rota", 1, _ -> "{}");
        admin("{createUser: 'leaver', pwd: 'a', roles: ['cutlineOperator']}");
        admin("{createUser: 'both', pwd: 'a', roles: ['cutlineOperator', 'read']}");
        admin("{createUser: 'ada', pwd: 'a', roles: []}");
        Snapshot good = db.remember();
        admin("{dropUser: 'leaver'}");
        admin("{dropUser: 'both'}");
        admin("{updateUser: 'ada', pwd: 'b'}");
        admin("{createRole: 'clerk', privileges: [], roles: []}");
        admin("{createUser: 'eve', pwd: 'c', roles: ['clerk']}");
        admin("{createUser: 'joiner', pwd: 'd', roles: ['cutlineOperator']}");
        Snapshot before = db.remember();
        Snapshot accounts = new Judge(administrator).accounts();
        String[] options = {"--only=staff", "--as=staff_copy", "--users"};

        String plan = plan(good, options);
        Document done = Attempts.restore(sandbox, good, options).succeeded().json();

        assertThat(plan)
                .contains("Users dropped: admin.eve.", "Users reset: admin.ada.", "Users added: admin.both.")
                .contains("Users kept: admin.joiner.", "Roles dropped: admin.clerk.");
        assertThat(admin("{usersInfo: ['leaver', 'both', 'eve']}").toJson())
                .contains("admin.both")
                .doesNotContain("leaver", "admin.eve", "cutlineOperator");
        assertThat(done.getString("reason")).endsWith("with --only staff_copy and --users.");
        Attempts.undo(sandbox, done, "--only=staff_copy", "--users");
        assertThat(accounts.differencesTo(new Judge(administrator).accounts())).isEmpty();
        db.restoring().assertHolds(before);
    }

    @Test
    void anAccountThatIsDroppedDuringTheSwitchDeniesTheUndo() {
        Rewinding db = Rewinding.in(sandbox, "parting");
        admin("{createUser: 'parting', pwd: 'a', roles: []}");
        db.insert("rota", 1, _ -> "{}");
        Snapshot good = db.remember();
        db.shardByK("surplus");
        Cli.Running restore;
        try (Trap drop = Trap.on(db.restoring().client(), "drop")) {
            restore = db.restoring().start(good, "--only", db.db(), "--users");
            drop.awaitHits(1);
            admin("{dropUser: 'parting'}");
        }

        assertThat(restore.await().succeeded().json().getString("reason"))
                .contains("cannot be undone exactly", "a change to a user or a role");
        admin("{dropUser: 'parting'}");
    }

    @Test
    void aRebuiltClusterIsToldWhichLoginsItLacks() {
        Rewinding db = Rewinding.in(sandbox, "rebuilt");
        db.insert("orders", 3, _ -> "{}");
        admin("{createUser: 'webshop', pwd: 'a', roles: ['read']}");
        Snapshot good = db.remember();
        Cli fresh = LAB.sandbox(ClusterSpec.replicaSet().members(1)).cli();
        String[] restore =
                Rewinding.restore(good, ObjectArrays.concat(db.restoring().asSource(), "--only=rebuilt"));
        String[] dryRun = ObjectArrays.concat(restore, "--dry-run");

        String plan = fresh.run(dryRun).succeeded().out();
        String result = fresh.json(ObjectArrays.concat(restore, "--yes")).getString("reason");

        assertThat(plan)
                .containsPattern("will lack without --users.*admin.webshop")
                .doesNotContain("discards");
        assertThat(result)
                .containsPattern("only --users restores: .*admin.webshop")
                .endsWith("It replaced no collection.");
        assertThat(fresh.run(dryRun).succeeded().out())
                .containsPattern("rebuilt.orders .* discards every live document");
    }

    private static String plan(Snapshot to, String... options) {
        return sandbox.cli()
                .run(ObjectArrays.concat(Rewinding.restore(to, options), "--dry-run"))
                .succeeded()
                .out();
    }

    private static BsonDocument admin(String command) {
        return Menagerie.run(administrator, "admin", command);
    }
}
