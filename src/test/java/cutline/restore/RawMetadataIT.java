package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.kit.OddBson;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bounds, definitions, scripts, accounts and names come back as the bytes that they were. See {@link OddBson}. */
class RawMetadataIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String ADULT = "{age: {$gte: 18}, ag^: {$lte: 65}, city: {$in: ['K`ln', 'M~nchen']}}";
    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        sandbox.cluster().setAgentsLevel(Access.ACCOUNTS);
        Rewinding.backedUp(sandbox);
    }

    @Test
    void aRangeThatStartsInInvalidTextKeepsItsDocuments() {
        Rewinding db = Rewinding.in(sandbox, "bounds");
        run("admin", "{shardCollection: 'bounds.people', key: {'n`me': 1}}");
        List<String> people = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            people.add("{_id: %d, 'n`me': 'M~ller %04d'}".formatted(i, i));
        }
        run("bounds", "{insert: 'people', documents: %s}".formatted(people));
        run(
                "admin",
                "{moveRange: 'bounds.people', min: {'n`me': 'M~ller 0500'}, max: {'n`me': {$maxKey: 1}}, toShard: 'shard1'}");
        run("admin", "{addShardToZone: 'shard1', zone: 's~d'}");
        run(
                "admin",
                "{updateZoneKeyRange: 'bounds.people', min: {'n`me': 'M~ller 0500'}, max: {'n`me': 'N`'}, zone: 's~d'}");
        Snapshot good = db.remember();

        db.update("people", "{}", "{$set: {spoilt: true}}");
        db.rewindTo(good, "--only", "bounds");
        db.run("{drop: 'people'}");
        db.restoring().restore(good, "--only", "bounds");

        db.restoring().assertHolds(good);
        assertThat(db.collection("people").countDocuments()).isEqualTo(1000);
    }

    @Test
    void definitionsAndScriptsComeBackByEveryRoute() {
        Rewinding db = Rewinding.in(sandbox, "defined");
        define("copied");
        sandbox.cli().json("backup", "--full");
        define("logged");
        Snapshot good = db.remember();

        for (String name : List.of("copied", "logged")) {
            run("defined", "{dropIndexes: '%s', index: 'f~r'}".formatted(name));
            run(
                    "defined",
                    "{collMod: '%s view', viewOn: '%1$s', pipeline: [{$match: %s}]}"
                            .formatted(name, ADULT.replace('~', '`')));
        }
        db.update("system.js", "{}", "{$set: {value: 1}}");
        db.rewindTo(good, "--only", "defined");
        db.run("{dropDatabase: 1}");
        db.restoring().restore(good, "--only", "defined");
        db.restoring().assertHolds(good);

        Exports exports = new Exports(LAB, sandbox);
        Snapshot loaded = exports.load(exports.export(good, "--only", "defined"), ClusterSpec.DEFAULT_VERSION);
        assertThat(good.only(name -> name.startsWith("defined.")).differencesTo(loaded))
                .isEmpty();
    }

    @Test
    void oddNamesComeBack() {
        Rewinding db = Rewinding.in(sandbox, "named");
        for (String name : List.of("gr~n", "gr`n", "two\\nlines")) {
            run("admin", "{shardCollection: 'named.%s', key: {_id: 'hashed'}}".formatted(name));
            run("named", "{insert: '%s', documents: [{_id: 1}, {_id: 2}, {_id: '%1$s'}]}".formatted(name));
        }
        run("named", "{create: 'v~', viewOn: 'gr~n', pipeline: []}");
        sandbox.cli().json("backup", "--full");
        Snapshot good = db.remember();

        run("named", "{delete: 'gr~n', deletes: [{q: {}, limit: 0}]}");
        run("named", "{create: 'sp`ter'}");
        db.rewindTo(good, "--only", "named");
        db.run("{dropDatabase: 1}");
        db.restoring().restore(good, "--only", "named");

        db.restoring().assertHolds(good);
        assertThat(good.only(name -> name.startsWith("named.")).documents()).isEqualTo(9);
    }

    @Test
    void aDatabaseThatNoDriverCanAddressIsRefusedByName() {
        Sandbox alone = Rewinding.backedUp(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        Rewinding.in(alone, "plain").insert("orders", 1, _ -> "{}");
        alone.cluster()
                .client()
                .getDatabase("admin")
                .runCommand(
                        OddBson.parse("{renameCollection: 'plain.orders', to: 'gr~n.orders'}"), RawBsonDocument.class);

        assertThat(alone.cli().run("backup", "--json").json().getString("reason"))
                .contains("n.orders", "UTF-8");
    }

    @Test
    void accountsComeBack() {
        Rewinding db = Rewinding.in(sandbox, "staff");
        db.run("{create: 'any'}");
        run(
                "staff",
                "{createRole: 'pr~fer', roles: [], privileges: [{resource: {db: 'staff', collection: 'gr~n'}, actions: ['find']}]}");
        run("staff", "{createUser: 'm~ller', pwd: 'secret', roles: ['pr~fer'], customData: %s}".formatted(ADULT));
        Snapshot accounts = db.restoring().judge().accounts();
        Snapshot good = db.remember();

        run("staff", "{dropUser: 'm~ller'}");
        run("staff", "{dropRole: 'pr~fer'}");
        db.restoring().restore(good, "--only", "staff", "--users");

        assertThat(accounts.differencesTo(db.restoring().judge().accounts())).isEmpty();
    }

    private static void define(String name) {
        run("defined", "{create: '%s', validator: %s}".formatted(name, ADULT));
        run("defined", "{insert: '%s', documents: [{_id: 1, age: 30, city: 'K`ln'}]}".formatted(name));
        run(
                "defined",
                "{createIndexes: '%s', indexes: [{name: 'f~r', key: {'gr`sse': 1}, partialFilterExpression: %s}]}"
                        .formatted(name, ADULT));
        run("defined", "{create: '%s view', viewOn: '%1$s', pipeline: [{$match: %s}]}".formatted(name, ADULT));
        run(
                "defined",
                "{insert: 'system.js', documents: [{_id: '%s~', value: {$code: 'return \"~\"'}, about: %s}]}"
                        .formatted(name, ADULT));
    }

    private static void run(String db, String command) {
        BsonDocument reply =
                sandbox.cluster().client().getDatabase(db).runCommand(OddBson.parse(command), RawBsonDocument.class);
        assertThat(reply).doesNotContainKey("writeErrors");
    }
}
