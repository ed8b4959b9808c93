package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What cannot be restored fails the next backup by name, although that backup copies nothing. */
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
            admin  | notes        | {}                                                  | admin database
            admin  | look         | {viewOn: 'system.version', pipeline: []}            | admin database
            config | flags        | {}                                                  | config database
            shop   | system.users | {}                                                  | reserves its name
            shop   | secrets      | {encryptedFields: {fields: [{path: 'pin', bsonType: 'string', keyId: {$uuid: '00000000-0000-4000-8000-000000000001'}}]}} | Queryable Encryption
            """)
    void isRefusedUntilItIsGone(String db, String name, String options, String reason) {
        MongoDatabase database = sandbox.cluster().client().getDatabase(db);
        Document create = new Document("create", name);
        create.putAll(Document.parse(options));
        database.runCommand(create);

        Cli.Result refused = sandbox.cli().run("backup", "--json");
        if (db.equals("shop")) {
            database.drop(); // The server drops no system collection by itself.
        } else {
            database.runCommand(new Document("drop", name));
        }

        assertThat(refused.status()).as(refused.toString()).isEqualTo(1);
        assertThat(refused.json().getString("reason")).contains(db + "." + name, reason);
        assertThat(sandbox.cli().run("backup").status()).isZero();
    }
}
