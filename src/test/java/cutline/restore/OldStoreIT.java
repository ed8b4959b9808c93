package cutline.restore;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Fixture;
import cutline.store.KeyFile;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A store that release 0.1.0 wrote gives a new cluster all that the old one held: documents, options, indexes and zones. */
class OldStoreIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aCompactedTimeLoads() throws IOException {
        Fixture fixture = Fixture.named("0.1.0-every-kind");
        String key = fixture.keyFile().toString();
        // The fixture's measurements grow old.
        Sandbox sandbox = LAB.sandboxWithoutAgents(
                ClusterSpec.sharded(2).members(1).mongodArguments("--setParameter", "ttlMonitorSleepSecs=86400"));
        sandbox.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, key));
        Cli cli = sandbox.cli().with(KeyFile.VARIABLE, key);
        LocalStore store = sandbox.store();
        fixture.copyTo(store.bucketFolder().resolve("old"));
        cli.json("init", "--store", store.url(), "--endpoint", store.endpoint(), "--schedule", "off");
        Restoring cluster = new Restoring(sandbox);
        Menagerie.run(cluster.client(), "admin", "{addShardToZone: 'shard0', zone: 'north'}");
        Menagerie.run(cluster.client(), "admin", "{addShardToZone: 'shard1', zone: 'south'}");
        Snapshot expected = fixture.snapshot("compacted");

        cli.json(
                "restore",
                "--yes",
                "--from",
                "s3://" + LocalStore.BUCKET + "/old",
                "--endpoint",
                store.endpoint(),
                "--time",
                ClusterTime.of(expected.time()).toString());

        cluster.assertHolds(expected);
    }
}
