package cutline.checker.fault;

import cutline.checker.record.History;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import org.bson.Document;

/**
 * Freezes a shard's primary just before it hears that a transaction commits. The coordinator goes on telling the frozen
 * member, so its successor keeps the transaction prepared. Clients must be committing across shards.
 */
final class FrozenPrimary implements AutoCloseable {
    private final Node frozen;

    FrozenPrimary(LocalCluster cluster, History history) {
        List<Node> primaries =
                cluster.shards().stream().map(ReplicaSet::primary).toList();
        primaries.forEach(primary -> holdCommits(primary, "alwaysOn"));
        Node coordinator = Await.value(
                "a decision to commit",
                () -> primaries.stream()
                        .filter(primary ->
                                count(primary, "transaction_coordinators", "decision.decision", "commit") > 0)
                        .findAny());
        int other = primaries.indexOf(coordinator) == 0 ? 1 : 0;
        frozen = primaries.get(other);
        holdCommits(frozen, "off");
        frozen.pause();
        holdCommits(coordinator, "off");
        Node successor = cluster.shard(other).primary();
        history.note("froze " + frozen + "; " + successor + " has "
                + count(successor, "transactions", "state", "prepared") + " prepared transactions");
    }

    @Override
    public void close() {
        frozen.resume();
    }

    private static long count(Node member, String table, String field, String value) {
        return member.client().getDatabase("config").getCollection(table).countDocuments(new Document(field, value));
    }

    private static void holdCommits(Node primary, String mode) {
        NodeFaults.setFailPoint(primary, "hangBeforeSendingCommit", mode);
    }
}
