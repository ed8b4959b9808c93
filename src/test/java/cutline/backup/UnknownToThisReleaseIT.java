package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.mongodb.client.MongoDatabase;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Cable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a later MongoDB brings is never stored as if it were understood. */
class UnknownToThisReleaseIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aCollectionInAnUnknownFormIsNeverRestoredAndCostsNothingElse() throws IOException {
        Sandbox sandbox =
                LAB.sandboxWithoutAgents(ClusterSpec.sharded(1).members(1).withoutLogins());
        Cable cable = LAB.closing(new Cable());
        cable.edit(UnknownToThisReleaseIT::renameOption);
        sandbox.startAgents(member -> AgentSpec.of(member.uri() + cable.uriOptions()));
        Cli cli = sandbox.cli();
        MongoDatabase shop = sandbox.cluster().client().getDatabase("shop");
        shop.getCollection("orders").insertOne(new Document("_id", 1));
        sandbox.init();
        cli.json("backup");

        shop.runCommand(Document.parse("{create: 'readings', validationLevel: 'off'}"));
        shop.getCollection("readings").insertOne(Document.parse("{at: {$date: 0}}"));
        String time =
                ClusterTime.of(new Judge(sandbox.cluster().client()).time()).toString();
        Await.until(
                "the log",
                () -> cli.run("get", "shop.orders", "--id", "1", "--time", time).status() == 0);

        assertEnds(cli.run("restore", "--time", time, "--dry-run"), 3, "is withdrawn for shop.readings");
        assertThat(cli.run("status").out()).contains("shop.readings is not backed up");
        assertEnds(cli.run("backup", "--full", "--wait-for-lock", "1min"), 1, "cannot back up shop.readings");

        cli.json("init", "--exclude", "shop.readings", "--yes");
        String backup = cli.json("backup", "--wait-for-lock", "1min").getString("id");
        shop.getCollection("orders").drop();
        cli.run("restore", "--backup", backup, "--wait-for-lock", "1min", "--yes")
                .succeeded();
        assertThat(shop.getCollection("orders").countDocuments()).isOne();
        assertThat(shop.getCollection("readings").countDocuments()).isOne();

        cli.run("withdraw", "--since", "1,0", "--reverse", "--yes").succeeded();
        assertEnds(cli.run("find", "shop.readings", "--where", "{}", "--time", time), 3, "excluded");
    }

    @Test
    void nothingIsStoredFromAnUnknownReleaseAndTheLogCatchesUpAfterwards() throws IOException {
        Sandbox sandbox =
                LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1).withoutLogins());
        Cli cli = sandbox.cli();
        Node member = sandbox.cluster().members().getFirst();
        Cable cable = LAB.closing(new Cable());
        sandbox.startAgent(member, AgentSpec.of(member.uri() + cable.uriOptions()));
        sandbox.init();
        cli.json("backup");

        member.stop();
        cable.edit(UnknownToThisReleaseIT::raiseVersion);
        member.start();
        Await.until("a primary", member::isPrimary);
        ClusterTime upgraded = ClusterTime.of(new Judge(sandbox.cluster().client()).time());

        Await.until("status to say so", () -> cli.run("status").out().contains("does not know MongoDB 9."));
        assertThat(Sandbox.time(
                        cli.json("list").getList("restorable", Document.class).getLast(), "to"))
                .isLessThan(upgraded);

        cable.edit(_ -> {});
        sandbox.awaitRestorable(upgraded);
        assertThat(cli.json("list").getList("restorable", Document.class)).hasSize(1);
    }

    private static void assertEnds(Cli.Result result, int status, String words) {
        assertThat(result.status()).as(result.toString()).isEqualTo(status);
        assertThat(result.toString()).contains(words);
    }

    private static void renameOption(byte[] message) {
        int at = Bytes.indexOf(message, "validationLevel\0\4\0\0\0off".getBytes(StandardCharsets.US_ASCII));
        if (at >= 0) {
            message[at] = 'V';
        }
    }

    private static void raiseVersion(byte[] message) {
        int at = Bytes.indexOf(message, (ClusterSpec.DEFAULT_VERSION + "\0").getBytes(StandardCharsets.US_ASCII));
        if (at >= 0) {
            message[at] = '9';
        }
    }
}
