package cutline.undo;

import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.undo.write.IdleTransactions;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long a frozen holder can keep a client waiting. While an undo runs, every agent looks at its own group's
 * primary twice a second, since the one beside the primary may be the one that froze.
 */
public final class FrozenHolderWatch {
    private final AgentContext agent;
    private @Nullable Server primary;

    public FrozenHolderWatch(AgentContext agent) {
        this.agent = agent;
    }

    public void look() {
        Operation running = agent.controlSnapshot().get().operation();
        if (running == null || running.kind() != Operation.Kind.UNDO) {
            primary = null;
            return;
        }
        if (primary == null) {
            primary = findPrimary();
        }
        IdleTransactions.abort(new Endpoint(primary, () -> {}));
    }

    private Server findPrimary() {
        Cluster cluster = agent.cluster();
        return cluster.shards().stream()
                .filter(shard -> !agent.group().leads()
                        && shard.name().equals(agent.group().shard()))
                .findAny()
                .map(cluster::primaryOf)
                .orElse(cluster.config());
    }
}
