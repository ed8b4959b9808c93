package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Parallel;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.mongo.Connector;
import cutline.mongo.Shard;
import cutline.selfcheck.CatalogCheck;
import cutline.store.MissingObject;
import java.util.List;

/**
 * A backup's two {@link CatalogCheck}s. Each group's own comes before its copy, which would hide that earlier times are wrong.
 * The leader's comes at the cut, as hours may have passed since a group was done.
 */
record BackupCatalogs(AgentContext context, Archive archive, HeldLease heldLease) {
    /** Each holds a whole catalog in memory. */
    private static final int GROUPS_AT_ONCE = 4;

    List<String> compareOwn() {
        GroupView view = archive.group(context.group(), archive.contents());
        ClusterTime time = view.log().settled();
        try {
            return view.coverage()
                    .baseFor(time)
                    .map(base -> check(view, base).run(context, time))
                    .orElse(List.of());
        } catch (CatalogCheck.LogBroke broke) {
            return List.of(String.valueOf(broke.getMessage()));
        }
    }

    boolean agreeAt(ClusterTime cut, List<CutShare> shares) {
        List<Shard> shards = context.cluster().shards();
        return !Parallel.map(GROUPS_AT_ONCE, shares, share -> agrees(share, cut, shards))
                .contains(false);
    }

    private boolean agrees(CutShare share, ClusterTime cut, List<Shard> shards) {
        try {
            List<String> differences = heldLease.outlastingElection(() -> compare(share, cut, shards));
            differences.forEach(heldLease::post);
            return differences.isEmpty();
        } catch (CatalogCheck.LogBroke broke) {
            heldLease.post(String.valueOf(broke.getMessage()));
        } catch (Damaged damaged) {
            share.followUp(damaged.key(), archive, context.clock()).forEach(heldLease::post);
        } catch (MissingObject missing) {
            share.followUp(missing.key(), archive, context.clock()).forEach(heldLease::post);
        }
        return false;
    }

    private List<String> compare(CutShare share, ClusterTime cut, List<Shard> shards) {
        CatalogCheck check = check(share.stored(), share.base());
        if (share.group().leads()) {
            return check.run(context, cut);
        }
        try (Connector connector = context.cluster().connector().another()) {
            return shards.stream()
                    .filter(shard -> shard.name().equals(share.group().shard()))
                    .findAny()
                    .map(shard -> check.run(connector, shard, cut))
                    .orElseGet(() -> List.of(share.group().name() + " has left the cluster since the cut"));
        }
    }

    private CatalogCheck check(GroupView view, Base base) {
        PollBackoff backoff = new PollBackoff(heldLease, context.clock());
        return new CatalogCheck(
                archive,
                view,
                base,
                context.clock(),
                () -> backoff.pause("waiting for the log of " + view.group().name()));
    }
}
