package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.load.Traffic;
import cutline.lab.load.TrafficSpec;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.LocalStore;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The contract, a backup and restores, against an S3 server that you have started with the tests' bucket and keys. */
@EnabledIfSystemProperty(named = OtherServerIT.ENDPOINT, matches = ".+")
class OtherServerIT extends StoreContract {
    static final String ENDPOINT = "store.endpoint";

    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Tollmere DATA = Tollmere.of(3, 50_000);

    private final String endpoint = System.getProperty(ENDPOINT);
    private final String prefix = "test/" + UUID.randomUUID();

    @Override
    protected ObjectStore openEmpty() {
        return LocalStore.connect(endpoint, prefix);
    }

    @Test
    void aBackupOutlivesItsAgentsAndIsRestoredByBothRoutes() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1));
        Judge judge = new Judge(sandbox.cluster().client());
        Seeder.seed(sandbox.cluster().client(), DATA);
        String url = "s3://" + LocalStore.BUCKET + "/" + prefix;
        sandbox.cli().json("init", "--store", url, "--endpoint", endpoint, "--schedule", "off", "--retain", "10m");
        Snapshot good;
        try (Traffic traffic = Traffic.start(sandbox.cluster().client(), DATA, TrafficSpec.atRate(7, 200))) {
            sandbox.cli().json("backup");
            sandbox.agents().forEach(Child::kill);
            sandbox.agents().forEach(Child::start);
            good = judge.now();
            sandbox.awaitRestorable(ClusterTime.of(good.time()));
            assertThat(traffic.writes()).isPositive();
        }
        sandbox.cli().json("verify");

        for (String method : List.of("rewind", "load")) {
            String time = ClusterTime.of(good.time()).toString();
            sandbox.cli().json("restore", "--time", time, "--method", method, "--yes");
            assertThat(judge.compare(good)).as(method).isEmpty();
        }
        sandbox.cli().json("prune");
        sandbox.cli().json("verify", "--store-only");
    }
}
