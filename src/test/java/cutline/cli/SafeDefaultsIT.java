package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.store.KeyFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Slips of the hand, and a login with little right, neither destroy nor leak anything. */
class SafeDefaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int WEEK_SECONDS = 7 * 86_400;

    @Test
    void aShorterRetentionNeedsAYesAndWaitsADay() {
        Sandbox sandbox = backedUp();
        Cli cli = sandbox.cli();
        String first = cli.json("backup").getString("id");
        cli.json("backup", "--full");

        assertThat(cli.run("init", "--retain", "3M").err()).contains("months or minutes");
        Cli.Result unasked = cli.run("init", "--retain", "1s");
        assertThat(unasked.status()).isEqualTo(2);
        assertThat(unasked.err()).contains("instead of 7d", "3 backups", "--yes");

        assertThat(cli.json("init", "--retain", "1s", "--yes")).containsEntry("retainSeconds", WEEK_SECONDS);
        cli.json("init", "--schedule", "off");
        cli.json("prune");
        assertThat(cli.json("list").toJson()).contains(first);
        assertThat(cli.json("events").toJson()).contains("to be kept 1s from");

        cli.json("init", "--retain", "7d");
        assertThat(settings(sandbox).get("shortening")).isNull();

        cli.json("init", "--retain", "1s", "--yes");
        rows(sandbox).updateOne(Filters.eq("settings"), Updates.set("value.shortening.from", Instant.now()));
        Await.until(
                "the first backup to expire", () -> !cli.json("list").toJson().contains(first));
        assertThat(cli.json("events").toJson()).contains("history is now kept for 1s");
    }

    @Test
    void aCopyToTheStoresOwnFolderLeavesNothingInIt() {
        Sandbox sandbox = backedUp();
        Path folder = sandbox.store().bucketFolder().resolve(LocalStore.PREFIX);

        assertThat(sandbox.cli().run("copy", "--to", "file://" + folder).err()).contains("is the store itself");

        assertThat(folder.resolve(".cutline")).doesNotExist();
    }

    @Test
    void neitherACopyNorAMoveGoesIntoAFolderOfTheStore() {
        Sandbox sandbox = backedUp();
        Cli cli = sandbox.cli();
        String inside = sandbox.store().url() + "/kept";
        String endpoint = sandbox.store().endpoint();

        assertThat(cli.run("copy", "--to", inside, "--to-endpoint", endpoint).err())
                .contains("lies inside");
        assertThat(cli.run("init", "--store", inside, "--endpoint", endpoint).err())
                .contains("lies inside");

        assertThat(sandbox.store().bucketFolder().resolve(LocalStore.PREFIX + "/kept/encryption"))
                .doesNotExist();
        assertThat(cli.run("list").status()).isZero();
    }

    @Test
    void initWithoutTheAgentsKeyWritesNothing() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
        Path key = LAB.newFolder().resolve("key.json");
        new KeyFile(key).create();
        sandbox.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, key.toString()));
        Await.until("a heartbeat", () -> rows(sandbox).countDocuments(Filters.regex("_id", "^agent/")) > 0);
        String[] init = {
            "init",
            "--store",
            sandbox.store().url(),
            "--endpoint",
            sandbox.store().endpoint()
        };

        Cli.Result keyless = sandbox.cli().run(init);

        assertThat(keyless.status()).as("%s", keyless).isEqualTo(3);
        assertThat(keyless.err()).contains(KeyFile.VARIABLE);
        assertThat(sandbox.cli()
                        .with(KeyFile.VARIABLE, key.toString())
                        .run(init)
                        .succeeded()
                        .out())
                .contains("The store is encrypted");
    }

    @Test
    void anOperatorsVerifyWaitsForAPrimaryAndIsToldAtOnceWhatItMayDo() {
        Sandbox sandbox = backedUp();
        Cli operator = sandbox.cli().with("CUTLINE_CLUSTER", sandbox.cluster().uri(Access.OPERATOR));
        // For longer than the driver looks for a primary.
        sandbox.cluster().admin(Document.parse("{replSetStepDown: 10, force: true, secondaryCatchUpPeriodSecs: 0}"));

        Cli.Result refused = operator.run("verify");

        assertThat(refused.status()).isEqualTo(ExitStatus.REFUSED);
        assertThat(refused.err()).contains("cutlineBackup", "--store-only");
        operator.json("verify", "--store-only");
    }

    @Test
    void verifyDoesNotPassOverAClusterThatItWasGiven() {
        Sandbox sandbox = backedUp();
        String url = sandbox.store().url();
        String endpoint = sandbox.store().endpoint();
        String cluster = sandbox.cluster().uri(Access.OPERATOR);

        for (Cli.Result refused : List.of(
                sandbox.cli().run("verify", "--from", url, "--endpoint", endpoint, "--cluster", cluster),
                sandbox.cli().run("--cluster", cluster, "verify", "--from", url, "--endpoint", endpoint))) {
            assertThat(refused.status()).as("%s", refused).isEqualTo(ExitStatus.REFUSED);
            assertThat(refused.err()).contains("cannot compare", "--store-only");
        }
        assertThat(sandbox.cli()
                        .run("verify", "--from", url, "--endpoint", endpoint)
                        .succeeded()
                        .out())
                .contains("Nothing was compared with a cluster");
    }

    @Test
    void anOperatorCannotSendTheBackupsElsewhere() {
        Sandbox sandbox = backedUp();
        String elsewhere = sandbox.store().url() + "-elsewhere";
        String endpoint = sandbox.store().endpoint();
        Cli operator = sandbox.cli().with("CUTLINE_CLUSTER", sandbox.cluster().uri(Access.OPERATOR));

        assertThat(operator.run("init", "--store", elsewhere, "--endpoint", endpoint)
                        .err())
                .contains("cutlineBackup");
        operator.json("init", "--retain", "2w");

        // The role lets it write this row, so it need not use the command.
        String prefix = settings(sandbox).get("store", Document.class).getString("prefix");
        rows(sandbox)
                .updateOne(
                        Filters.eq("settings"),
                        Updates.combine(
                                Updates.set("value.store.prefix", prefix + "-elsewhere"),
                                Updates.set("version", UUID.randomUUID())));
        Await.until("the agent to refuse", () -> operator.run("status").out().contains("has chosen"));
        assertThat(LAB.cli()
                        .json("list", "--from", elsewhere, "--endpoint", endpoint)
                        .toJson())
                .isEqualTo(LAB.cli()
                        .json("list", "--from", elsewhere + "-empty", "--endpoint", endpoint)
                        .toJson());

        sandbox.cli().json("init", "--store", elsewhere, "--endpoint", endpoint, "--schedule", "off");
        assertThat(operator.json("backup").getString("state")).isEqualTo("done");

        Child agent = sandbox.agents().getFirst();
        int logged = agent.log().length();
        rows(sandbox)
                .updateOne(
                        Filters.eq("settings"),
                        Updates.combine(
                                Updates.set("value.store.prefix", prefix), Updates.set("version", UUID.randomUUID())));
        Await.until(
                "the agent to refuse the store that it has left",
                () -> agent.log().indexOf("has chosen", logged) >= 0);
    }

    @Test
    void aNewStoreKeepsTheSavedEndpoint() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
        sandbox.init();
        // Should the endpoint be lost, the SDK goes to this closed port and not to Amazon.
        Cli cli = sandbox.cli().with("AWS_ENDPOINT_URL", "http://127.0.0.1:1").limitedTo(Duration.ofMinutes(1));

        assertThat(cli.json("init", "--store", sandbox.store().url() + "-next"))
                .containsEntry("endpoint", sandbox.store().endpoint());
    }

    @Test
    void anIdOutsideAsciiIsFoundUnderTheCLocale() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        sandbox.cluster().client().getDatabase("bücher").getCollection("c").insertOne(new Document("_id", "müller"));
        sandbox.init();
        String time = sandbox.cli().json("backup").getString("time");
        // Bytes by number, since this JVM's own locale may be no better.
        String script =
                "exec \"$0\" get \"$(printf 'b\\303\\274cher.c')\" --id \"$(printf '\"m\\303\\274ller\"')\" --time "
                        + time;

        Cli.Result got = Cli.of(Path.of("/bin/sh"), sandbox.environment(), sandbox.logs())
                .with("LC_ALL", "C")
                .run("-c", script, sandbox.cli().program().toString());

        assertThat(got.succeeded().out()).contains("müller");
    }

    private static Sandbox backedUp() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        sandbox.cluster().client().getDatabase("shop").getCollection("notes").insertOne(new Document());
        sandbox.init();
        sandbox.cli().json("backup");
        return sandbox;
    }

    private static Document settings(Sandbox sandbox) {
        return rows(sandbox).find(Filters.eq("settings")).first().get("value", Document.class);
    }

    private static MongoCollection<Document> rows(Sandbox sandbox) {
        return sandbox.cluster().client().getDatabase("admin").getCollection("cutline.state");
    }
}
