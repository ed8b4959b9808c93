package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Azurite;
import java.util.List;
import java.util.Random;
import org.bson.BsonBinary;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Enough data that the agents share an undo's plan, and a comparison with the store. */
final class ReadByAgentsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 2000;

    @Test
    void theirSharesAddUp() {
        Sandbox sandbox = Undoing.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1)));
        Undoing orders = new Undoing(sandbox, "orders").sharded();
        ClusterTime since = orders.now();
        Random random = new Random(1);
        orders.insert(DOCUMENTS, id -> {
            byte[] noise = new byte[12_000];
            random.nextBytes(noise);
            return Fields.of("_id", id, "k", id % 2, "bad", id % 4 != 0, "noise", new BsonBinary(noise))
                    .toJson();
        });
        try (ClientSession session = orders.client().startSession()) {
            for (List<Integer> ids : List.of(List.of(1, DOCUMENTS - 1), List.of(0, DOCUMENTS - 2))) {
                session.withTransaction(
                        () -> orders.collection().updateMany(session, Filters.in("_id", ids), Updates.inc("n", 1)));
            }
        }
        ClusterTime until = orders.now();

        Document plan = sandbox.cli().json(orders.command(since, until, "--where", "{bad: true}", "--dry-run"));

        assertThat(plan).containsEntry("removed", DOCUMENTS * 3 / 4).containsEntry("splitTransactions", 1);
        assertThat(plan.getList("samples", Document.class)).hasSize(3);
        assertThat(plan.getInteger("sharesByAgents")).isPositive();

        Document equal = sandbox.cli().json("verify", "--time", until.toString());
        assertThat(equal).containsEntry("documents", DOCUMENTS);
        assertThat(equal.getInteger("sharesByAgents")).isPositive();

        assertOnlyAgentsWithTheCommandsAccountShare(sandbox, until);

        orders.update("{_id: 1500}", "{$set: {bad: true}}");
        assertThat(sandbox.cli().run("verify", "--time", until.toString()).out())
                .contains("its documents differ in content");
    }

    private static void assertOnlyAgentsWithTheCommandsAccountShare(Sandbox sandbox, ClusterTime time) {
        Azurite azure = LAB.closing(new Azurite(LAB.newFolder()));
        String copy = Azurite.CONTAINER + "/copy";
        Cli elsewhere = sandbox.cli().with("AZURE_STORAGE_ACCOUNT", Azurite.OTHER_ACCOUNT);
        List.of(sandbox.cli(), elsewhere)
                .forEach(cli -> cli.json("copy", "--to", copy, "--to-endpoint", azure.endpoint()));
        azure.giveIdInOtherAccount("copy");
        String[] verify = {"verify", "--from", copy, "--endpoint", azure.endpoint(), "--time", time.toString()};

        assertThat(sandbox.cli().json(verify).getInteger("sharesByAgents")).isPositive();
        assertThat(elsewhere.json(verify)).containsEntry("documents", DOCUMENTS).containsEntry("sharesByAgents", 0);
    }
}
