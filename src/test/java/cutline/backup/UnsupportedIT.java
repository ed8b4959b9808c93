package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The next backup names what cannot be restored, although that backup copies nothing. */
class UnsupportedIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            shop   | system.users | {}                                                  | reserves its name
            shop   | secrets      | {encryptedFields: {fields: [{path: 'pin', bsonType: 'string', keyId: {$uuid: '00000000-0000-4000-8000-000000000001'}}]}} | Queryable Encryption
            """)
    void isRefusedUntilItIsGone(String db, String name, String options, String reason) {
        MongoDatabase database = sandbox.cluster().client().getDatabase(db);
        Document create = new Document("create", name);
        create.putAll(Document.parse(options));
        database.runCommand(create);

        Cli.Result refused = sandbox.cli().run("backup", "--json");
        database.drop(); // The server drops no system collection by itself.

        assertThat(refused.status()).as(refused.toString()).isEqualTo(1);
        assertThat(refused.json().getString("reason")).contains(db + "." + name, reason);
        assertThat(sandbox.cli().run("backup").status()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            admin  | notes                     | {}
            admin  | look                      | {viewOn: 'system.version', pipeline: []}
            admin  | pbmClaims                 | {}
            config | flags                     | {}
            config | migrations_applied        | {}
            config | cache.prices              | {}
            shop   | tmpfiles.renameCollection | {}
            """)
    void oneAmongTheServersOwnIsNamedAndStopsNothing(String db, String name, String options) {
        MongoDatabase database = sandbox.cluster().client().getDatabase(db);
        Document create = new Document("create", name);
        create.putAll(Document.parse(options));
        database.runCommand(create);

        Cli.Result backup = sandbox.cli().run("backup", "--json");
        database.runCommand(new Document("drop", name));

        assertThat(backup.json()).containsEntry("state", "done");
        assertThat(backup.json().getString("reason")).contains("Not in the backup", db + "." + name);
    }

    @Test
    void oneThatIsExcludedStopsNothing() {
        sandbox.cli().json("init", "--exclude", "odd", "--yes");
        MongoDatabase odd = sandbox.cluster().client().getDatabase("odd");
        odd.createCollection("system.users");

        Cli.Result backup = sandbox.cli().run("backup", "--full", "--wait-for-lock", "1min", "--json");
        odd.drop();

        assertThat(backup.json()).containsEntry("state", "done");
    }
}
