package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import java.util.Optional;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The holder's own member stays healthy, so nothing but the stuck read says that something is wrong. */
class FrozenPrimaryIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void theLogGoesOnWithoutAGapWhileThePrimaryThatItWasReadingStaysFrozen() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(1).testCommands());
        ReplicaSet shard = sandbox.cluster().shard(0);
        Node primary = shard.primary();
        List<Node> secondaries = shard.members().stream()
                .filter(member -> !member.equals(primary))
                .toList();
        // So that the holder is a secondary's agent.
        sandbox.agent(primary).stop();
        sandbox.cluster().client().getDatabase("test").createCollection("notes");
        sandbox.init();
        sandbox.cli().json("backup");

        secondaries.forEach(member -> pauseApplying(member, "alwaysOn"));
        write(primary, "held up");
        // No secondary can serve this one, so the holder has moved, and cannot return.
        ClusterTime before = write(primary, "before");
        sandbox.awaitRestorable(before);
        primary.pause();
        secondaries.forEach(member -> pauseApplying(member, "off"));
        Node successor = shard.electSuccessor();
        ClusterTime after = write(successor, "after");

        sandbox.awaitRestorable(after);

        assertThat(sandbox.cli().json("list").getList("restorable", Document.class))
                .hasSize(1);
        assertThat(exported(sandbox, before)).isEqualTo(2);
        assertThat(exported(sandbox, after)).isEqualTo(3);
    }

    /** A new primary may turn the first tries away. */
    private static ClusterTime write(Node primary, String note) {
        Document upsert = Document.parse("""
                {update: 'notes', updates: [{q: {_id: '%s'}, u: {$inc: {tries: 1}}, upsert: true}],
                 writeConcern: {w: 'majority'}}""".formatted(note));
        return Await.value(
                "the write of '" + note + "'",
                () -> Optional.of(primary.client().getDatabase("test").runCommand(upsert))
                        .filter(reply -> !reply.containsKey("writeErrors"))
                        .map(reply -> ClusterTime.of(reply.get("operationTime", BsonTimestamp.class))));
    }

    private static int exported(Sandbox sandbox, ClusterTime time) {
        return sandbox.cli()
                .json(
                        "export",
                        "--time",
                        time.toString(),
                        "--only",
                        "test",
                        "--out",
                        LAB.newFolder().toString())
                .get("documents", Number.class)
                .intValue();
    }

    private static void pauseApplying(Node member, String mode) {
        member.admin(new Document("configureFailPoint", "pauseBatchApplicationBeforeCompletion").append("mode", mode));
    }
}
