package cutline.restore.target;

import cutline.archive.ArchiveView;
import cutline.job.Hold;
import cutline.job.Site;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Request;
import cutline.restore.steps.History;
import cutline.restore.steps.Target;

/**
 * What a route is given, on the leader and on every other holder.
 *
 * @param source the store that is restored from, as seen after it was pinned
 */
public record Assignment(
        Request request, ArchiveView source, Blueprint blueprint, Hosts hosts, History history, Site site, Hold hold) {
    public String operation() {
        return hold.lease().job();
    }

    public Target target() {
        return new MongoTarget(hosts);
    }

    /** The name of this holder's own group among the target's shards. */
    public String shard() {
        return site.group().shard();
    }
}
