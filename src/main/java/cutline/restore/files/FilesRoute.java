package cutline.restore.files;

import com.google.common.collect.ImmutableList;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Row;
import cutline.restore.load.LoadRoute;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Request;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.Hosts;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A load in which each member fills staging for itself, out of its group. The shards are down meanwhile. */
public final class FilesRoute extends LoadRoute {
    private final Assignment job;

    public FilesRoute(Assignment job) {
        super(job);
        this.job = job;
    }

    public static void check(Request request, Blueprint blueprint, Hosts hosts, Control control) {
        if (!request.scope().whole()) {
            throw new Refused("a restore by files takes every shard down, so it is not for a part; use --method load");
        }
        List<String> shards = blueprint.placement().targets();
        if (!hosts.isSharded() || shards.contains(Group.CONFIG_SHARD)) {
            throw new Refused("a restore by files needs a config group that holds no user data, as that must stay up;"
                    + " use --method load");
        }
        Set<String> able = control.agents().list().stream()
                .filter(row -> row.age().compareTo(AgentInfo.MISSING_AFTER) < 0)
                .map(Row::value)
                .filter(AgentInfo::canBuildFiles)
                .map(AgentInfo::host)
                .collect(Collectors.toSet());
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                shards,
                shard -> Roster.of(hosts.shard(shard)).requireAllAble(able));
    }

    /** The log is stored through {@code blockedAt}, so the restore can still be undone. */
    @Override
    public void change(Crew crew, ClusterTime blockedAt) {
        Tripwire tripwire = new Tripwire(job.operation());
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                shards(),
                shard -> tripwire.breakLog(job.hosts().shard(shard)));
        super.change(crew, blockedAt);
    }

    @Override
    public List<String> remarks() {
        ImmutableList.Builder<String> remarks = ImmutableList.<String>builder().addAll(super.remarks());
        if (job.history().archive().isPresent()) {
            remarks.add("The log lacks the restored documents, so no later time can be restored until the agents have"
                    + " copied the shards again.");
        }
        return remarks.build();
    }

    @Override
    public void work(Shift shift) {
        if (shards().contains(job.shard())) {
            new GroupBuild(job).run(shift);
        } else {
            super.work(shift);
        }
    }

    private List<String> shards() {
        return job.blueprint().placement().targets();
    }
}
