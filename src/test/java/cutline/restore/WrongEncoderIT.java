package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.ChangedSource;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The agent runs a build whose keys are not the server's, as it would after an unforeseen change in the server. */
class WrongEncoderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COUNT = 500;

    private final Sandbox sandbox =
            LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
    private final Rewinding shop = Rewinding.in(sandbox, "shop");
    private final Restoring restoring = new Restoring(sandbox, "files");

    @Test
    void anIndexWithOtherKeysIsBuiltByTheServer() throws IOException {
        Snapshot good = backUpAndDamage(new ChangedSource("bson/HashedKey.java", "int SEED = 0;", "int SEED = 1;"));

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isLessThan(COUNT / 10);
        assertThat(events())
                .contains("the index hashed of shop.parcels: in a trial")
                .doesNotContain("the index weight");
    }

    @Test
    void aCollectionWhoseIdsHaveOtherKeysIsLoaded() throws IOException {
        Snapshot good = backUpAndDamage(new ChangedSource("index/NumberEncoder.java", "ZERO = 41;", "ZERO = 42;"));

        restoring.restore(good);

        assertRight(good);
        assertThat(loggedInserts()).isEqualTo(COUNT);
        assertThat(events()).contains("loading shop.parcels");
    }

    /** No pipeline shows type bits, so it takes the member's own files to find this. */
    @Test
    void filesWithOtherTypeBitsAreNeverTaken() throws IOException {
        Snapshot good =
                backUpAndDamage(new ChangedSource("index/KeyEncoder.java", "LONG_BITS = 0b01;", "LONG_BITS = 0b10;"));
        Snapshot damaged = restoring.judge().now();

        Cli.Result failed = restoring.attempt(good);

        assertThat(failed.status()).isEqualTo(1);
        assertThat(failed.json().getString("reason")).contains("where Cutline makes", "--method load");
        assertRight(damaged);
    }

    private Snapshot backUpAndDamage(ChangedSource fault) throws IOException {
        Node member = sandbox.cluster().members().getFirst();
        Child agent = new Child(
                "agent",
                List.of(
                        fault.buildInto(LAB.newFolder()).toString(),
                        "agent",
                        "--node=" + member.uri(),
                        "--listen=off",
                        "--start-command=" + member.startCommand(),
                        "--state-dir=" + sandbox.stateFolder(member)),
                LocalStore.CREDENTIALS,
                sandbox.logs().resolve("agent.log"));
        agent.start();
        LAB.closing(agent::kill);
        shop.run(
                "{createIndexes: 'parcels', indexes: [{key: {k: 'hashed'}, name: 'hashed'}, {key: {kg: 1}, name: 'weight'}]}");
        shop.insert("parcels", COUNT, n -> "{_id: %d, k: %d, kg: {$numberLong: '%d'}}".formatted(n, n, n));
        Rewinding.backedUp(sandbox);
        Snapshot good = shop.remember();
        shop.delete("parcels", "{k: {$gt: 9}}");
        return good;
    }

    private void assertRight(Snapshot expected) {
        restoring.assertHolds(expected);
        new EveryMember(sandbox.cluster()).assertEqualAndValid();
    }

    private long loggedInserts() {
        return new LoggedInserts(sandbox.cluster()).into(shop.uuid("parcels"));
    }

    private String events() {
        return sandbox.cli().run("events").succeeded().out();
    }
}
