package cutline.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.collect.ObjectArrays;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Server;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster that demands TLS and a login. Every user comes from {@code cutline roles}. One shard's agent logs in with a
 * certificate, the others with a password, and commands run as a user who can do no more than give them.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecuredClusterIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String VERSION = System.getProperty("mongodb", ClusterSpec.DEFAULT_VERSION);
    private static final String SECRET = "s3cret";
    private static final String PASSWORD = "p@ss:/" + SECRET + "-Xw47";
    private static final String PASSWORD_IN_URI = URLEncoder.encode(PASSWORD, StandardCharsets.UTF_8);

    private static Certificates certificates;
    private static Sandbox sandbox;
    private static MongoClient client;
    private static Cli operator;
    private static Snapshot before;

    @BeforeAll
    static void secureAndBackUp() {
        certificates = Certificates.make(LAB.newFolder());
        sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(2)
                .members(1)
                .version(VERSION)
                .keyFile()
                .tls(certificates.authority(), certificates.pem("server")));
        client = sandbox.cluster().client();
        Seeder.seed(client, Tollmere.of(3, 3000));
        createOtherKinds(client.getDatabase("kinds"));

        roles("--user", "cutline").succeeded();
        roles("--subject", "subject=" + Certificates.CLIENT_SUBJECT.replace(",", ", "))
                .succeeded();
        roles("--user", "operator", "--level", "operator").succeeded();
        Node withCertificate = sandbox.cluster().shard(1).primary();
        sandbox.startAgents(node ->
                AgentSpec.byVariable(node.equals(withCertificate) ? byCertificate(node) : byPassword("cutline", node)));
        operator = as(byPassword("operator", router()));
        as(byPassword("cutline", router()))
                .run(
                        "init",
                        "--store",
                        sandbox.store().url(),
                        "--endpoint",
                        sandbox.store().endpoint(),
                        "--schedule",
                        "off")
                .succeeded();
        assertThat(operator.json("backup").getString("state")).isEqualTo("done");

        client.getDatabase("kinds").getCollection("notes").insertOne(new Document("_id", 1).append("text", "kept"));
        Judge judge = new Judge(client);
        before = judge.now();
        sandbox.awaitRestorable(ClusterTime.of(before.time()), operator);
    }

    @Test
    @Order(1)
    void theCommandsThatLookWork() {
        assertThat(operator.json("get", "kinds.notes", "--id", "1", "--time", time())
                        .getString("text"))
                .isEqualTo("kept");
        assertThat(operator.json("status").getList("restorable", Document.class))
                .isNotEmpty();
        assertThat(as(byCertificate(router())).run("verify").succeeded().out())
                .contains("equal the cluster's own snapshot");
        Cli.Result refused = operator.run("verify");
        assertThat(refused.status()).isNotZero();
        assertThat(refused.err()).contains("role cutlineBackup", "--store-only");
        operator.run("events").succeeded();
        assertThat(as(byCertificate(router())).run("doctor").succeeded().out())
                .doesNotContain("lacks", "not authorized");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rewind", "load", "files"})
    @Order(2)
    void aRestoreIsExact(String method) {
        MongoDatabase tollmere = client.getDatabase(Tollmere.DATABASE);
        tollmere.getCollection(Tollmere.SHIPMENTS).updateMany(Filters.lt("depot", 10), Updates.unset("to"));
        tollmere.getCollection(Tollmere.SHIPMENTS).dropIndex("tracking_1");
        tollmere.getCollection(Tollmere.ACCOUNTS).drop();
        MongoDatabase kinds = client.getDatabase("kinds");
        kinds.getCollection("view").drop();
        fillOtherKinds(kinds, 2);
        client.getDatabase("stray").getCollection("notes").insertOne(new Document("_id", 1));
        assertThat(new Judge(client).compare(before)).isNotEmpty();

        // A restore by files can take over two minutes on a busy machine.
        Cli cli = method.equals("files") ? operator.limitedTo(Duration.ofMinutes(10)) : operator;
        Document result = cli.json("restore", "--yes", "--time", time(), "--method", method);
        assertThat(result.getString("state")).isEqualTo("done");
        assertThat(result.getString("method")).isEqualTo(method);
        assertThat(result.getString("reason")).doesNotContain("went on without");
        assertThat(new Judge(client).compare(before)).isEmpty();
    }

    @Test
    @Order(3)
    void usersAreRestoredOnlyWithTheLevelForIt() {
        client.getDatabase("admin").runCommand(Document.parse("{createUser: 'late', pwd: 'late', roles: []}"));
        Cli.Result refused = operator.run("restore", "--yes", "--time", time(), "--users");
        assertThat(refused.status()).isNotZero();
        assertThat(refused.err()).contains("--level accounts");
        client.getDatabase("kinds").getCollection("notes").insertOne(new Document("_id", "writes are not blocked"));

        roles("--user", "cutline", "--level", "accounts").succeeded();
        operator.run("restore", "--yes", "--time", time(), "--users").succeeded();
        assertThat(client.getDatabase("admin").getCollection("system.users").distinct("user", String.class))
                .containsExactlyInAnyOrder("sandbox", "cutline", "operator", Certificates.CLIENT_SUBJECT);
        assertThat(operator.json("backup").getString("state")).isEqualTo("done");
    }

    @Test
    @Order(4)
    void aBackupUserCanChangeNoDataAndAnOperatorCanReadNone() {
        roles("--user", "reader", "--level", "backup").succeeded();
        BsonDocument find = BsonDocument.parse("{find: 'notes'}");
        try (Connector reader = new Connector(new ConnectionString(byPassword("reader", router())));
                Connector commands = new Connector(new ConnectionString(byPassword("operator", router())))) {
            Server server = reader.asGiven();
            assertThat(server.run("kinds", find).getDocument("cursor").getArray("firstBatch"))
                    .isNotEmpty();
            assertThatThrownBy(() -> server.run("kinds", BsonDocument.parse("{insert: 'notes', documents: [{}]}")))
                    .hasMessageContaining("not authorized");
            assertThatThrownBy(() -> commands.asGiven().run("kinds", find)).hasMessageContaining("not authorized");
            // A retryable findAndModify leaves its whole document there.
            assertThatThrownBy(() -> commands.asGiven().run("config", BsonDocument.parse("{find: 'image_collection'}")))
                    .hasMessageContaining("not authorized");
        }
    }

    @Test
    @Order(4)
    void anOperatorSeesIdsOnlyWithTheStoresCredentials() {
        String id = "a-certain-person";
        MongoCollection<Document> notes = client.getDatabase("kinds").getCollection("notes");
        notes.insertOne(new Document("_id", id).append("text", "right"));
        String since = ClusterTime.of(new Judge(client).time()).toString();
        notes.updateOne(Filters.eq(id), Updates.set("text", id));
        notes.updateOne(Filters.eq(id), Updates.set("text", "later"));
        sandbox.awaitRestorable(ClusterTime.of(new Judge(client).time()), operator);

        try (Cluster connected = Cluster.connect(new ConnectionString(byPassword("operator", router())))) {
            new Rows<>(connected.control().table(), "sealing/public", Sealing.Keyset.class)
                    .put(Rows.ONLY, Sealing.Keyset.newPrivate().publicPart());
        }

        // The agents could open nothing that was sealed with the operator's key.
        String undo = operator.json(
                        "undo", "kinds.notes", "--since", since, "--bad", new Document("text", id).toJson(), "--yes")
                .getString("id");
        operator.json("restore", "--only", "kinds.notes", "--id", id, "--time", since, "--yes");

        assertThat(notes.countDocuments(new Document("text", "right"))).isOne();
        assertThat(operator.run("conflicts", undo).succeeded().out()).contains(id);
        Cli.Result without = operator.with("AWS_SECRET_ACCESS_KEY", "another").run("conflicts", undo);
        assertThat(without.out() + without.err())
                .contains("the store's credentials")
                .doesNotContain(id);
        assertThat(client.getDatabase("admin").getCollection("cutline.state").find())
                .noneMatch(row -> row.toJson().contains(id));
    }

    @Test
    @Order(5)
    void aNewPasswordAloneLeavesTheLevel() {
        roles("--user", "nightShift", "--level", "operator").succeeded();

        assertThat(roles("--user", "nightShift").succeeded().out()).contains("cutlineOperator");
    }

    @Test
    @Order(5)
    void eachMistakeIsNamed() {
        String right = byPassword("operator", router());
        assertFails(right.replace("Xw47", "wrong"), "user name or password");
        assertFails(router().uri() + "/?tlsCAFile=" + certificates.authority(), "log in");
        assertFails(right.replace("ca.crt", "absent.crt"), "tlsCAFile names");
        assertFails(right.replace("ca.crt", "stranger.crt"), "certificate");
        assertFails(right.substring(0, right.indexOf('?')), "tls=true");
        assertFails(byCertificate(router()).replace("Zq81", "wrong"), "tlsCertificateKeyFilePassword");
        assertFails(right + "&tlsCRLFile=revoked.pem", "tlscrlfile");
        as(right + "&compressors=snappy,zstd").run("list").succeeded();
        assertThat(as(right)
                        .with("CUTLINE_PASSWORD", PASSWORD)
                        .run("roles", "--user", "reader")
                        .err())
                .contains("lacks a privilege");
        Cli.Result noShardLogin = administrator().run("roles", "--user", "partial");
        assertThat(noShardLogin.err()).contains("--key-file", "shard0/", "shard1/");
        Path otherKey = LAB.newFolder().resolve("other.key");
        Folders.write(otherKey, "anotherKey");
        assertThat(administrator()
                        .run("roles", "--user", "partial", "--key-file", otherKey.toString())
                        .err())
                .contains("takes the key", "shard0/")
                .doesNotContain("--key-file");
        assertThat(as(right).run("statsu", "--cluster", byCertificate(router())).err())
                .doesNotContain(SECRET);
    }

    @Test
    @Order(5)
    void anAddressDoesNotPassOnItsReverseName() {
        Node byName = LAB.cluster(ClusterSpec.replicaSet()
                        .members(1)
                        .withoutLogins()
                        .mongodArguments(
                                "--tlsMode=allowTLS",
                                "--tlsCAFile=" + certificates.authority(),
                                "--tlsAllowConnectionsWithoutCertificates",
                                "--tlsCertificateKeyFile=" + certificates.pem("localhost")))
                .config()
                .primary();
        assertFails(uri("", byName, ""), "TLS failed");
    }

    @Test
    @Order(6)
    void noSecretIsShownOrStored() throws IOException {
        List<String> seen = new ArrayList<>();
        for (String name : List.of("cutline.state", "cutline.commands", "cutline.events")) {
            client.getDatabase("admin").getCollection(name).find().forEach(row -> seen.add(row.toJson()));
        }
        sandbox.agents()
                .forEach(agent -> seen.add(agent.handle().info().commandLine().orElseThrow()));
        try (Stream<Path> files = Files.walk(sandbox.logs().getParent())) {
            // The .txt files are the test's own record of what it typed.
            for (Path file : files.filter(Files::isRegularFile)
                    .filter(path -> !path.toString().matches(".*(/data/.*|\\.txt)"))
                    .toList()) {
                seen.addAll(contents(file));
            }
        }
        assertThat(seen).as("the search reaches compressed objects").anyMatch(text -> text.contains("storedKey"));
        assertThat(seen.stream().filter(text -> text.contains(SECRET)).count()).isZero();
    }

    /** The file as it is, and every zstd frame in it. */
    private static List<String> contents(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        String raw = new String(bytes, StandardCharsets.ISO_8859_1);
        String frameMagic = new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);
        List<String> texts = new ArrayList<>(List.of(raw));
        for (int at = raw.indexOf(frameMagic); at >= 0; at = raw.indexOf(frameMagic, at + 1)) {
            byte[] rest = Arrays.copyOfRange(bytes, at, bytes.length);
            int length = (int) Zstd.findFrameCompressedSize(rest);
            try (ZstdInputStream frame = new ZstdInputStream(new ByteArrayInputStream(rest, 0, length))) {
                texts.add(new String(frame.readAllBytes(), StandardCharsets.ISO_8859_1));
            }
        }
        return texts;
    }

    private static void createOtherKinds(MongoDatabase db) {
        db.runCommand(Document.parse("{create: 'capped', capped: true, size: 65536}"));
        db.runCommand(Document.parse("{create: 'readings', timeseries: {timeField: 'at', metaField: 'sensor'}}"));
        client.getDatabase("admin").runCommand(Document.parse("{shardCollection: 'kinds.readings', key: {sensor: 1}}"));
        db.runCommand(Document.parse("{create: 'view', viewOn: 'capped', pipeline: []}"));
        db.runCommand(Document.parse(
                "{createIndexes: 'notes', indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 60}]}"));
        db.runCommand(Document.parse("{createIndexes: 'notes', indexes: [{key: {text: 'text'}, name: 'words'}]}"));
        fillOtherKinds(db, 1);
    }

    private static void fillOtherKinds(MongoDatabase db, int number) {
        db.getCollection("capped").insertOne(new Document("n", number));
        db.getCollection("readings")
                .insertOne(new Document("at", Instant.ofEpochSecond(number)).append("sensor", number));
        db.getCollection("system.js").insertOne(new Document("_id", "f" + number).append("value", number));
    }

    private static void assertFails(String uri, String cause) {
        Cli.Result result = as(uri).with("CUTLINE_DEBUG", "1").run("list");
        assertThat(result.status()).as("%s", result).isNotZero();
        assertThat(result.err().lines().filter(line -> line.startsWith("cutline: ")))
                .singleElement()
                .asString()
                .contains(cause);
    }

    private static Cli.Result roles(String... options) {
        String[] command = {"roles", "--key-file", sandbox.cluster().keyFile().toString()};
        return administrator().run(ObjectArrays.concat(command, options, String.class));
    }

    private static Cli administrator() {
        String login = "sandbox:" + Folders.read(sandbox.cluster().keyFile());
        return as(uri(login + "@", router(), "")).with("CUTLINE_PASSWORD", PASSWORD);
    }

    private static Cli as(String uri) {
        return sandbox.cli().with("CUTLINE_CLUSTER", uri).limitedTo(Duration.ofMinutes(2));
    }

    private static String byPassword(String user, Node node) {
        return uri(user + ":" + PASSWORD_IN_URI + "@", node, "");
    }

    private static String byCertificate(Node node) {
        return uri(
                "",
                node,
                "&authMechanism=MONGODB-X509&tlsCertificateKeyFile=" + certificates.pem("client")
                        + "&tlsCertificateKeyFilePassword=" + Certificates.CLIENT_KEY_PASSWORD);
    }

    private static String uri(String login, Node node, String options) {
        return "mongodb://" + login + node.address() + "/?tls=true&tlsCAFile=" + certificates.authority() + options;
    }

    private static Node router() {
        return sandbox.cluster().routers().getFirst();
    }

    private static String time() {
        return ClusterTime.of(before.time()).toString();
    }
}
