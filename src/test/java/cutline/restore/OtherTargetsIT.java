package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster that is gone comes back on targets of other shapes, none of which has been through {@code init}. */
class OtherTargetsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Restoring source;
    private static Snapshot good;
    private static Snapshot withSharedId;
    private static List<Path> stored;

    @BeforeAll
    static void backUpAndLoseTheSource() throws IOException {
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
        stored = storedObjects();
    }

    @AfterAll
    static void theStoreWasOnlyRead() throws IOException {
        assertThat(storedObjects()).isEqualTo(stored);
    }

    @Test
    void moreShardsWithOtherNamesAndANewerVersion() {
        Restoring target =
                target(ClusterSpec.sharded(2).configShard().prefix("new-").version("8.3.7"));

        target.restore(withSharedId, source.asSource());

        target.assertHolds(withSharedId);
    }

    @Test
    void fewerShardsUnlessTwoDocumentsShareAnId() {
        Restoring target = target(ClusterSpec.sharded(1).prefix("small-"));
        target.restore(good, source.asSource());
        target.assertHolds(good);

        Cli.Result result = target.attempt(withSharedId, source.asSource());

        assertThat(result.status()).as(result.toString()).isEqualTo(3);
        assertThat(result.json().getString("reason"))
                .contains("zoo.ranged", "one _id on each of two shards", "No live data was changed")
                .doesNotContain("twin");
        target.assertHolds(good);
    }

    @Test
    void aPlainReplicaSetAsTargetAndThenAsSource() {
        Restoring plain = target(ClusterSpec.replicaSet());
        plain.restore(good, source.asSource());
        plain.assertHolds(good.withoutShardKeys());

        plain.sandbox().init();
        String backup = plain.sandbox().cli().json("backup").getString("id");
        Restoring sharded = target(ClusterSpec.sharded(2));
        sharded.sandbox()
                .cli()
                .json(ObjectArrays.concat(
                        new String[] {"restore", "--backup", backup, "--yes"}, plain.asSource(), String.class));

        sharded.assertHolds(good.withoutShardKeys());
    }

    @Test
    void anOlderVersionIsRefused() {
        Restoring target = new Restoring(
                LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1).version("7.0.34")));

        Cli.Result result = target.attempt(good, source.asSource());

        assertThat(result.status()).isEqualTo(3);
        assertThat(result.json().getString("reason")).contains("MongoDB 8.0", "older 7.0");
    }

    private static Restoring target(ClusterSpec spec) {
        return new Restoring(LAB.sandbox(spec.members(1)));
    }

    private static List<Path> storedObjects() throws IOException {
        try (Stream<Path> files = Files.walk(source.sandbox().store().bucketFolder())) {
            return files.sorted().toList();
        }
    }
}
