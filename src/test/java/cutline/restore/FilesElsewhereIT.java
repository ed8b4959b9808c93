package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.KeyFile;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster that is gone comes back by files, on empty targets of other shapes. */
class FilesElsewhereIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring source;
    private static Snapshot good;
    private static Snapshot withSharedId;

    @BeforeAll
    static void backUpAndLoseTheSource() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        source = new Restoring(sandbox);
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        sandbox.init();
        sandbox.cli().json("backup");
        menagerie.evolve();
        good = source.judge().now();
        Menagerie.insert(
                source.client(), Menagerie.DB, "ranged", 2, i -> "{_id: 'twin', k: %d}".formatted(10 + 50 * i));
        withSharedId = source.remember();
        sandbox.destroyCluster();
    }

    @Test
    void moreShardsWithOtherNamesAndANewerVersion() {
        Restoring target = target(
                ClusterSpec.sharded(2).members(1).configShard().prefix("new-").version("8.3.7"));

        target.restore(withSharedId, source.asSource());

        assertExact(target, withSharedId);
    }

    @Test
    void oneShardWhoseMembersRestartTogetherUnlessTwoDocumentsShareAnId() {
        Restoring target = target(ClusterSpec.sharded(1).prefix("small-"));

        Cli.Result refused = target.attempt(withSharedId, source.asSource());
        target.restore(good, source.asSource());

        assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
        assertThat(refused.json().getString("reason"))
                .contains("zoo.ranged", "one _id on each of two shards", "No live data was changed")
                .doesNotContain("twin");
        assertExact(target, good);
    }

    @Test
    void aPlainReplicaSetWithoutLogins() {
        Restoring target = target(ClusterSpec.replicaSet().withoutLogins());

        target.restore(good, source.asSource());

        assertExact(target, good.withoutShardKeys());
    }

    @Test
    void muchDataGoesByFilesUnaskedAlsoFromAnEncryptedStore() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
        Path key = LAB.newFolder().resolve("key.json");
        new KeyFile(key).create();
        sandbox.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, key.toString()));
        Cli cli = sandbox.cli().with(KeyFile.VARIABLE, key.toString());
        Restoring target = new Restoring(sandbox, "files");
        Menagerie.run(target.client(), "vault", """
                {aggregate: 1, cursor: {}, pipeline: [{$documents: [{n: {$range: [0, 1200]}}]}, {$unwind: '$n'},
                  {$set: {m: {$range: [0, 1000]}}}, {$unwind: '$m'}, {$out: 'notes'}]}""");
        String[] init = {
            "init",
            "--store",
            sandbox.store().url(),
            "--endpoint",
            sandbox.store().endpoint(),
            "--schedule",
            "off"
        };
        assertThat(cli.run(init).succeeded().out()).contains("The store is encrypted");
        String backup = cli.json("backup").getString("id");
        Snapshot then = target.judge().now();
        target.client().getDatabase("vault").drop();

        Node member = sandbox.cluster().members().getFirst();
        Supplier<String> plan =
                () -> cli.run("restore", "--backup", backup, "--dry-run").out().replaceAll("\\s+", " ");
        Consumer<Boolean> setExpiry = on -> {
            member.admin(new Document("setParameter", 1).append("ttlMonitorEnabled", on));
            // A new agent looks at once.
            sandbox.startAgent(member, AgentSpec.beside(member).with(KeyFile.VARIABLE, key.toString()));
        };
        setExpiry.accept(false);
        Await.until("the plan to spare the TTL monitor", () -> plan.get().contains("would start its TTL monitor"));
        setExpiry.accept(true);
        Await.until("the plan to choose files", () -> plan.get().contains("Route: files"));

        Cli.Result result = cli.run("restore", "--backup", backup, "--yes").succeeded();

        assertThat(result.err()).contains("Route: files, because a load would take");
        assertExact(target, then);
    }

    private static void assertExact(Restoring target, Snapshot expected) {
        target.assertHolds(expected);
        EveryMember members = new EveryMember(target.sandbox().cluster());
        members.assertEqualAndValid();
        members.awaitNothingLeft();
    }

    private static Restoring target(ClusterSpec spec) {
        return new Restoring(LAB.sandbox(spec), "files");
    }
}
