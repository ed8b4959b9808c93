package cutline.undo;

import cutline.base.Parallel;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.restore.fence.Hosts;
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
        if (!isUndoRunning()) {
            primary = null;
            return;
        }
        if (primary == null) {
            primary = findPrimary();
        }
        abortIdle(primary);
    }

    /** For the leading group's agents, as a shard may have no other agent than the frozen one. */
    public void lookAtEveryShard() {
        Cluster cluster = agent.cluster();
        if (cluster.isSharded() && isUndoRunning()) {
            Parallel.forEach(Hosts.SIDE_BY_SIDE, cluster.shards(), shard -> abortIdle(cluster.primaryOf(shard)));
        }
    }

    private void abortIdle(Server group) {
        IdleTransactions.abortUnlessCommitting(
                new Endpoint(group, () -> {}), new Endpoint(agent.cluster().config(), () -> {}));
    }

    private boolean isUndoRunning() {
        Operation running = agent.controlSnapshot().get().operation();
        return running != null && running.kind() == Operation.Kind.UNDO;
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
