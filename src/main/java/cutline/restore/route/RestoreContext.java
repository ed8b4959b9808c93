package cutline.restore.route;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.restore.protocol.Target;
import cutline.restore.protocol.TargetArchive;

/**
 * What a route is given, on the leader and on every other holder.
 *
 * @param source the store that is restored from, as seen after it was pinned
 */
public record RestoreContext(
        Request request,
        ArchiveView source,
        DesiredState desired,
        Hosts hosts,
        TargetArchive history,
        AgentContext context,
        HeldLease heldLease) {
    public String operation() {
        return heldLease.lease().job();
    }

    public Target target() {
        return new MongoTarget(hosts);
    }

    /** Refuses a time that has been withdrawn since the restore began. Ask just before the first live change. */
    public void requireTimeOffered() {
        Archive archive = new Archive(source.store());
        ClusterTime time = request.time();
        if (heldLease.waiting(archive.withdrawals()::read).stream().anyMatch(each -> each.contains(time))) {
            heldLease.waiting(() -> request.narrow(archive.view()).groupsAt(time));
        }
    }

    /** The name of this holder's own group among the target's shards. */
    public String shard() {
        return context.group().shard();
    }
}
