package cutline.story;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.store.KeyFile;
import cutline.store.server.DirectoryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Production's encrypted store is restored into other clusters with logins, as docs/runbooks.md says, and a store is moved. */
class SecondClusterIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int REFUSED = 3;

    private static Sandbox production;
    private static String productionKey;
    private static Snapshot expected;

    private final Path files = LAB.newFolder();

    @BeforeAll
    static void backUpProductionAndLoseIt() {
        production = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1));
        productionKey = newKey();
        production.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, productionKey));
        Cli cli = production.cli().with(KeyFile.VARIABLE, productionKey);
        Seeder.seed(production.cluster().client(), Tollmere.of(5, 2_000));
        production.cluster().admin(Document.parse("{createUser: 'app', pwd: 'old-app', roles: ['readAnyDatabase']}"));
        cli.json(
                "init",
                "--store",
                production.store().url(),
                "--endpoint",
                production.store().endpoint(),
                "--schedule",
                "off");
        expected = new Judge(production.cluster().client())
                .at(Sandbox.time(cli.json("backup"), "time").bson());
        production.destroyCluster();
    }

    @Test
    void theClusterIsGone() {
        Sandbox rescue =
                LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1).prefix("new-"));
        Cli cli = rescue.cli().with(KeyFile.VARIABLE, productionKey);
        Document window = cli.json(fromProduction("list"))
                .getList("restorable", Document.class)
                .getLast();
        setPassword(rescue, "first", "--level", "accounts");
        rescue.startAgents(member -> AgentSpec.of(uri(member, "first")).with(KeyFile.VARIABLE, productionKey));
        Node router = rescue.cluster().routers().getFirst();
        Cli asAgent = cli.with("CUTLINE_CLUSTER", uri(router, "first"));
        String[] restore = fromProduction("restore", "--time", window.getString("to"), "--method", "files", "--users");

        asAgent.json(ObjectArrays.concat(restore, "--dry-run"));
        asAgent.json(ObjectArrays.concat(restore, "--yes"));
        asAgent.json(
                "init",
                "--store",
                "s3://backups/production-2",
                "--endpoint",
                production.store().endpoint(),
                "--retain",
                "30d",
                "--schedule",
                "off");
        asAgent.json("backup");

        try (MongoClient application = MongoClients.create("mongodb://app:old-app@" + router.address())) {
            assertThat(application
                            .getDatabase(Tollmere.DATABASE)
                            .getCollection(Tollmere.SHIPMENTS)
                            .countDocuments())
                    .isPositive();
        }
        asAgent.json("verify");
    }

    @Test
    void stagingIsRefreshedWithItsOwnKeyAndSecretsWhichChangeWithNoRestart() throws IOException {
        Sandbox staging =
                LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1).prefix("staging-"));
        int port = Ports.take();
        DirectoryServer store = serveStagingStore(port, "first");
        // spotless:off
        Map<String, String> environment = Map.of(
                "AWS_ACCESS_KEY_ID", "",
                "AWS_SHARED_CREDENTIALS_FILE", files.resolve("credentials").toString(),
                "AWS_CONFIG_FILE", files.resolve("config").toString(),
                KeyFile.VARIABLE, newKey());
        // spotless:on
        setPassword(staging, "first");
        staging.startAgents(member -> new AgentSpec("", environment, List.of())
                .with("CUTLINE_NODE", "")
                .with("CUTLINE_NODE_FILE", writeNodeFile(member, "first").toString()));
        Cli cli = staging.cli();
        for (Map.Entry<String, String> variable : environment.entrySet()) {
            cli = cli.with(variable.getKey(), variable.getValue());
        }
        Seeder.seed(staging.cluster().client(), Tollmere.of(6, 2_000));
        cli.json("init", "--store", "s3://staging", "--endpoint", store.endpoint(), "--schedule", "off");
        cli.json("backup");

        staging.cluster().members().forEach(member -> writeNodeFile(member, "second"));
        setPassword(staging, "second");
        for (Child agent : staging.agents()) {
            Await.until(agent + " to take the new password", () -> agent.log().contains("logging in anew"));
        }
        store.close();
        serveStagingStore(port, "second");
        Folders.write(files.resolve("config"), """
                [profile production]
                aws_access_key_id = cutline-test
                aws_secret_access_key = cutline-test-secret
                cutline_key_file = %s
                """.formatted(productionKey));

        String[] refresh = fromProduction("restore", "--from-profile", "production", "--yes", "--json");
        assertRefused("time", cli.run(concat(refresh, "--time", "2020-01-01T00:00:00Z")));
        cli.json("backup", "--full", "--max-rate", "1KB", "--no-wait");
        assertRefused("conflict", cli.run(concat(refresh, "--time", "latest")));
        assertRefused("conflict", cli.run(concat(refresh, "--time", "latest", "--wait-for-lock", "1s")));
        Cli.Running waiting = cli.start(concat(refresh, "--time", "latest", "--wait-for-lock", "3min"));
        cli.json("cancel");
        waiting.await().succeeded();

        assertThat(new Judge(staging.cluster().client()).compare(expected)).isEmpty();
        cli.json("backup");
        cli.json("verify");
    }

    @Test
    void aStoreIsMovedWhileItsAgentsRun() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        MongoCollection<Document> orders =
                sandbox.cluster().client().getDatabase("shop").getCollection("orders");
        orders.insertOne(new Document("_id", 1));
        sandbox.init();
        sandbox.cli().json("backup");
        sandbox.cli().json("copy", "--to", "s3://backups/moved");
        orders.insertOne(new Document("_id", 2));
        Judge judge = new Judge(sandbox.cluster().client());
        Snapshot afterTheCopy = judge.now();
        orders.drop();

        sandbox.cli().json("init", "--store", "s3://backups/moved");
        sandbox.cli().json("copy", "--to", "s3://backups/moved", "--untrack");

        sandbox.awaitRestorable(ClusterTime.of(judge.time()));
        Document status = sandbox.cli().json("status");
        assertThat(status.getList("restorable", Document.class)).hasSize(1);
        assertThat(status.getList("copies", Document.class)).isEmpty();
        sandbox.cli()
                .json("restore", "--time", ClusterTime.of(afterTheCopy.time()).toString(), "--yes");
        assertThat(judge.compare(afterTheCopy)).isEmpty();
    }

    private DirectoryServer serveStagingStore(int port, String secret) throws IOException {
        Folders.write(
                files.resolve("credentials"),
                "[default]\naws_access_key_id = staging\naws_secret_access_key = " + secret + "\n");
        Folders.create(files.resolve("store/staging"));
        return LAB.closing(DirectoryServer.start(
                files.resolve("store"), DirectoryServer.LOOPBACK, port, AwsBasicCredentials.create("staging", secret)));
    }

    private Path writeNodeFile(Node member, String password) {
        return Folders.write(files.resolve(member.name() + ".uri"), uri(member, password) + "\n");
    }

    private void setPassword(Sandbox sandbox, String password, String... options) {
        String file = Folders.write(files.resolve("agent.pw"), password + "\n").toString();
        String[] roles = {
            "roles",
            "--user",
            "runbook",
            "--password-file",
            file,
            "--key-file",
            sandbox.cluster().keyFile().toString()
        };
        sandbox.cli()
                .with("CUTLINE_CLUSTER", sandbox.cluster().administratorUri())
                .json(concat(roles, options));
    }

    private static String uri(Node node, String password) {
        return "mongodb://runbook:" + password + "@" + node.address();
    }

    private static void assertRefused(String why, Cli.Result result) {
        assertThat(result.status()).as(result.toString()).isEqualTo(REFUSED);
        assertThat(result.json()).containsEntry("state", "refused").containsEntry("refusal", why);
    }

    private static String newKey() {
        Path file = LAB.newFolder().resolve("key.json");
        new KeyFile(file).create();
        return file.toString();
    }

    private static String[] fromProduction(String... command) {
        return concat(
                command,
                "--from",
                production.store().url(),
                "--endpoint",
                production.store().endpoint());
    }

    private static String[] concat(String[] first, String... more) {
        return ObjectArrays.concat(first, more, String.class);
    }
}
