package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code verify --time} sees each thing that a restore sets, and passes once a restore has set it. */
final class DrillIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String ZSTD = "{wiredTiger: {configString: 'block_compressor=zstd'}}";
    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void everyDefinitionCounts(String method) {
        Rewinding app = Rewinding.in(sandbox, method);
        List.of("frozen", "sized", "zoned").forEach(app::shardByK);
        app.admin("{shardCollection: '%s.unique', key: {k: 1}, unique: true}".formatted(method));
        app.admin("{setAllowMigrations: '%s.frozen', allowMigrations: false}".formatted(method));
        app.admin("{addShardToZone: '%s', zone: '%s'}".formatted(app.shard(0), method));
        app.admin("{addShardToZone: '%s', zone: '%s'}".formatted(app.shard(1), method));
        app.admin("{updateZoneKeyRange: '%1$s.zoned', min: {k: {$minKey: 1}}, max: {k: {$maxKey: 1}}, zone: '%1$s'}"
                .formatted(method));
        app.run("{create: 'packed', storageEngine: %s}".formatted(ZSTD));
        app.run("{createIndexes: 'indexed', indexes: [{key: {k: 1}, name: 'k', storageEngine: %s}]}".formatted(ZSTD));
        Snapshot good = app.remember();
        app.admin("{setAllowMigrations: '%s.frozen', allowMigrations: true}".formatted(method));
        app.admin("{configureCollectionBalancing: '%s.sized', chunkSize: 1}".formatted(method));
        app.admin("{removeShardFromZone: '%s', zone: '%s'}".formatted(app.shard(1), method));
        List.of("unique", "packed").forEach(name -> app.run("{drop: '%s'}".formatted(name)));
        app.run("{createIndexes: 'unique', indexes: [{key: {k: 1}, name: 'k_1', unique: true}]}");
        app.shardByK("unique");
        app.run("{create: 'packed'}");
        app.run("{dropIndexes: 'indexed', index: 'k'}");
        app.run("{createIndexes: 'indexed', indexes: [{key: {k: 1}, name: 'k'}]}");

        assertThat(differences(good, method))
                .map(line -> line.substring(method.length() + 1))
                .containsExactly(
                        "frozen: its setting permitMigrations differs",
                        "indexed: its index k is not the backup's",
                        "packed: its option storageEngine differs",
                        "sized: its setting maxChunkSizeBytes differs",
                        "unique: its shard key is not unique",
                        "zoned: its zone %s lacks shard %s".formatted(method, app.shard(1)));

        new Restoring(sandbox, method).restore(good, "--only", method);
        assertThat(differences(good, method)).isEmpty();
    }

    @Test
    void aTtlThatWasPausedAtTheTimeIsNoDifference() {
        Rewinding app = Rewinding.in(sandbox, "paused");
        app.run("{createIndexes: 'visits', indexes: [{key: {at: 1}, name: 'at_1', expireAfterSeconds: 86400}]}");
        new Restoring(sandbox).restore(app.remember(), "--only", "paused.visits", "--as", "paused.before");

        assertThat(differences(app.remember(), "paused")).isEmpty();
    }

    @Test
    void aRestoreWhoseExceptionStaysAwayIsUndoneAsItSays() {
        Rewinding app = Rewinding.in(sandbox, "away");
        List.of("orders", "audit").forEach(name -> app.insert(name, 1, _ -> "{_id: 0}"));
        Snapshot good = app.remember();
        app.run("{drop: 'audit'}");
        app.insert("orders", 1, _ -> "{_id: 1}");
        Snapshot before = app.remember();
        String[] chosen = {"--only", "away", "--except", "away.audit"};

        Attempts.undo(sandbox, new Restoring(sandbox).restore(good, chosen), chosen);

        assertThat(differences(before, "away")).isEmpty();
    }

    private static List<String> differences(Snapshot then, String db) {
        return sandbox.cli()
                .run("verify", "--json", "--time", ClusterTime.of(then.time()).toString(), "--only", db)
                .json()
                .getList("differences", String.class);
    }
}
