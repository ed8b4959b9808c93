package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** MongoDB 7.0 keeps a capped collection's TTL index that an older release made, but will not make another. */
class CappedTtlIndexIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aRestoreTo70IsRefusedBeforeItChangesAnythingUnlessItLeavesTheCollectionOut() {
        Sandbox sandbox = LAB.sandbox(
                ClusterSpec.replicaSet().members(1).version("7.0.34").testCommands());
        Rewinding logs = Rewinding.in(sandbox, "logs");
        logs.run("{create: 'capped', capped: true, size: 100000}");
        logs.admin("{configureFailPoint: 'ignoreTTLIndexCappedCollectionCheck', mode: 'alwaysOn'}");
        logs.run("{createIndexes: 'capped', indexes: [{key: {at: 1}, name: 'at', expireAfterSeconds: 60}]}");
        logs.admin("{configureFailPoint: 'ignoreTTLIndexCappedCollectionCheck', mode: 'off'}");
        logs.insert("plain", 10, _ -> "{}");
        Rewinding.backedUp(sandbox);
        Snapshot good = logs.remember();
        logs.delete("plain", "{}");
        Snapshot damaged = logs.remember();

        Cli.Result refused = logs.restoring().attempt(good);

        assertThat(refused.status()).isEqualTo(3);
        assertThat(refused.err()).contains("logs.capped is capped and has a TTL index");
        logs.restoring().assertHolds(damaged);

        logs.restoring().restore(good, "--only", "logs.plain");
        logs.restoring().assertHolds(good);
    }
}
