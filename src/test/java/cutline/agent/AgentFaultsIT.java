package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.model.Filters;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.control.AgentInfo;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.fault.FailPoints;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.store.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One agent, and what can be wrong with it or be too new for it. Each test ends with a backup, so nothing is left stuck. */
class AgentFaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration SOON = Duration.ofSeconds(45);

    private static Sandbox sandbox;
    private static Node member;
    private static int port;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1).testCommands());
        member = sandbox.cluster().members().getFirst();
        port = Ports.take();
        sandbox.cluster().client().getDatabase("shop").getCollection("orders").insertOne(new Document("_id", 1));
        sandbox.init();
        sandbox.startAgent(member, usualAgent());
        sandbox.cli().json("backup");
    }

    @AfterEach
    void backUpWithASoundAgent() {
        sandbox.agent(member).stop();
        sandbox.startAgent(member, usualAgent());
        sandbox.cli().limitedTo(SOON).json("backup");
    }

    @Test
    void aWrongSecretIsShownEverywhereAndTheAgentClaimsNothing() {
        sandbox.agent(member).stop();
        Document lease = logLease();
        sandbox.startAgent(member, usualAgent().with("AWS_SECRET_ACCESS_KEY", "wrong"));

        requireFault("SignatureDoesNotMatch");
        assertThat(logLease()).isEqualTo(lease);
    }

    @Test
    void aKeyThatDoesNotSuitTheStoreIsShown() {
        String key = LAB.newFolder().resolve("key.json").toString();
        new KeyFile(Path.of(key)).create();
        sandbox.startAgent(member, usualAgent().with("CUTLINE_KEY_FILE", key));

        requireFault("not encrypted");
        assertThat(sandbox.cli().json("status").getBoolean("encrypted")).isFalse();
    }

    @Test
    void temporaryFilesGoUnderTheStateFolderWhichMustBeUsable() throws IOException {
        Path temporary = sandbox.stateFolder(member).resolve("tmp");
        sandbox.agent(member).stop();
        Folders.delete(temporary);
        Files.createFile(temporary);
        sandbox.agent(member).start();
        try {
            requireFault(temporary.toString());
        } finally {
            Files.delete(temporary);
        }
        Await.until("the agent to mend itself", SOON, () -> get("/health").statusCode() == 200);
    }

    /** No library can be loaded from a folder that is mounted noexec, nor from this one. */
    @Test
    void aCommandLoadsNoLibraryFromTheTemporaryFolder() {
        Cli cli = sandbox.cli()
                .with("CUTLINE_JAVA_OPTS", "-Djava.io.tmpdir=" + LAB.newFolder().resolve("absent"));

        assertThat(cli.json("list").getList("backups", Document.class)).isNotEmpty();
    }

    @Test
    void aChangedPasswordIsCalledAFailedLogin() {
        ConnectionString uri = new ConnectionString(member.uri());
        Await.until("the agent to log in", SOON, () -> get("/health").statusCode() == 200);
        member.admin(new Document("updateUser", uri.getUsername()).append("pwd", "changed"));
        try {
            // An agent checks itself after each job, so this saves waiting for a minute.
            sandbox.cli().run("backup", "--no-wait");
            requireFault("failed login");
        } finally {
            member.admin(new Document("updateUser", uri.getUsername()).append("pwd", new String(uri.getPassword())));
        }
        Await.until("that backup", () -> sandbox.cli().json("status").get("operation") == null);
    }

    /** The driver closes all of a client's connections when one of them breaks or is refused its login. */
    @Test
    void aChangedPasswordIsReportedThoughNoJobCanReachTheClusterAnyMore() {
        ConnectionString uri = new ConnectionString(member.uri());
        Await.until("the agent to log in", SOON, () -> get("/health").statusCode() == 200);
        member.admin(new Document("updateUser", uri.getUsername()).append("pwd", "changed"));
        try {
            FailPoints.cutNextRead(member, "admin.cutline.state").awaitHit();
            requireFault("failed login");
        } finally {
            member.admin(new Document("updateUser", uri.getUsername()).append("pwd", new String(uri.getPassword())));
        }
    }

    @ParameterizedTest
    @CsvSource({"RESTORE, TELEPORT", "REHEARSAL, neither a backup nor a restore"})
    void anOperationOfANewerReleaseIsLeftAloneAndCanBeCancelled(String kind, String named) {
        String id = "newer-" + kind;
        Request known = new Request(
                ClusterTime.of(1, 1),
                null,
                Scope.EVERYTHING,
                Request.Method.LOAD,
                List.of(),
                false,
                false,
                true,
                List.of());
        BsonDocument request = Records.toDocument(known).append("method", new BsonString("TELEPORT"));
        Operation operation =
                new Operation(id, Operation.Kind.RESTORE, "a newer command", Instant.now(), request, null);
        try (Cluster cluster = connect()) {
            cluster.control()
                    .table()
                    .insert("lock", Records.toDocument(operation).append("kind", new BsonString(kind)));
            try {
                Await.until(
                        "status to name it",
                        SOON,
                        () -> sandbox.cli().run("status").out().contains(named));
                sandbox.awaitRestorable(ClusterTime.of(
                        new Judge(sandbox.cluster().client()).now().time()));
                assertThat(cluster.control().leases().of(id)).isEmpty();

                assertThat(sandbox.cli().json("cancel").getString("state")).isEqualTo("failed");
                assertThat(sandbox.cli().json("status").get("operation")).isNull();
                sandbox.agent(member).requireAlive();
            } finally {
                cluster.control()
                        .table()
                        .get("lock")
                        .ifPresent(cluster.control().table()::delete);
            }
        }
    }

    @Test
    void aRestoreIsRefusedWhileAnAgentThatAdvertisesNothingRuns() {
        String backup = sandbox.cli().json("backup").getString("id");
        try (Cluster cluster = connect()) {
            Rows<AgentInfo> agents = cluster.control().agents();
            Group group = agents.list().getFirst().value().group();
            agents.put("old:1", new AgentInfo("old:1", group, "SECONDARY", Duration.ZERO, "0.1.0", null));

            Cli.Result restore = sandbox.cli().run("restore", "--backup", backup, "--yes");
            Cli.Result doctor = sandbox.cli().run("doctor");
            agents.deleteIf("old:1", _ -> true);

            assertThat(restore.status()).as(restore.toString()).isEqualTo(3);
            assertThat(restore.err()).contains("old:1 (0.1.0)");
            assertThat(doctor.out()).containsPattern("different releases: 0\\.1\\.0, \\d+\\.\\d+\\.\\d+\\+\\w+");
        }
    }

    private static void requireFault(String cause) {
        Await.until(
                "status to show the fault",
                SOON,
                () -> sandbox.cli().json("status").getList("attention", Document.class).stream()
                        .filter(finding -> finding.getString("level").equals("problem"))
                        .map(finding -> finding.getString("what"))
                        .anyMatch(what -> what.contains(member.address()) && what.contains(cause)));
        assertThat(sandbox.cli().run("doctor").status()).isEqualTo(1);
        HttpResponse<String> health = get("/health");
        assertThat(health.statusCode()).isEqualTo(503);
        assertThat(health.body()).contains(cause);
        assertThat(get("/metrics").body())
                .containsPattern("cutline_agent_healthy\\S* 0")
                .contains(cause);
    }

    private static AgentSpec usualAgent() {
        return AgentSpec.beside(member).withArguments("--listen", Ports.HOST + ":" + port);
    }

    private static Cluster connect() {
        return Cluster.connect(new ConnectionString(sandbox.cluster().uri()));
    }

    private static Document logLease() {
        return member.client()
                .getDatabase("admin")
                .getCollection("cutline.state")
                .find(Filters.eq("value.job", "log"))
                .first();
    }

    private static HttpResponse<String> get(String path) {
        sandbox.agent(member).awaitListening(port);
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI page = URI.create("http://" + Ports.HOST + ":" + port + path);
            return client.sendAsync(HttpRequest.newBuilder(page).build(), HttpResponse.BodyHandlers.ofString())
                    .join();
        }
    }
}
