package cutline.sim;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.job.HeldLease;
import cutline.restore.files.FilesProgress;
import cutline.restore.files.FilesRows;
import cutline.restore.files.FilesTasks;
import cutline.restore.files.GroupSteps;
import cutline.restore.files.StagingSearch;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.protocol.TaskRun;
import cutline.sim.ReplicatedData.Kind;
import java.util.List;
import java.util.function.Function;

/** The real {@link FilesTasks} under the real leader, over the world's {@link FakeReplicaSet}s. Its switch is one write on each. */
final class SimFilesRoute implements Route, FilesTasks.Means {
    private final World world;
    private final SimProcess process;
    private final HeldLease heldLease;
    private final String id;
    private final FilesRows rows;
    private final FilesTasks tasks;

    SimFilesRoute(World world, SimProcess process, HeldLease heldLease) {
        this.world = world;
        this.process = process;
        this.heldLease = heldLease;
        this.id = heldLease.lease().job();
        this.rows = new FilesRows(process.control, id, heldLease.lease().group());
        this.tasks = new FilesTasks(process.control, heldLease, world.targets(), rows, this);
    }

    @Override
    public boolean blocksWrites() {
        return true;
    }

    @Override
    public void prepare(TaskDispatcher dispatcher) {
        tasks.fill(dispatcher);
    }

    @Override
    public List<Swap> plan(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        return List.of();
    }

    @Override
    public void requireStagingIntact(TaskDispatcher dispatcher) {
        tasks.requireStagingIntact(dispatcher);
    }

    @Override
    public void change(TaskDispatcher dispatcher, ClusterTime blockedAt) {
        for (FakeReplicaSet set : world.files.values()) {
            reach(set.group).commit(primary -> {
                if (set.switches.put(id, true) == null) {
                    set.invariants.switches(primary, id);
                }
                return set.append(Kind.RENAME, id);
            });
        }
    }

    @Override
    public void finish(TaskDispatcher dispatcher, ClusterTime blockedAt) {}

    @Override
    public List<String> remarks() {
        return List.of();
    }

    @Override
    public void work(TaskRun taskRun) {
        tasks.work(taskRun);
    }

    @Override
    public void settleTerms() {}

    @Override
    public void createStaging(TaskDispatcher dispatcher) {
        dispatcher.start(FilesTasks.FILL);
    }

    @Override
    public GroupSteps steps() {
        return new SimGroupSteps(reach(heldLease.lease().group()), rows, heldLease);
    }

    @Override
    public void requireRangesAsPlanned() {
        if (process.call(
                () -> world.files.values().stream().anyMatch(set -> set.gaveAwayAnEmptyRange.contains(id)),
                FakeReplicaSet::lost)) {
            throw new Failure("a range of staging has moved");
        }
    }

    @Override
    public StagingSearch watch(FilesProgress progress) {
        return new SimStagingSearch(reach(progress.group()), progress.searchedTo());
    }

    @Override
    public void withdrawMembersWithoutFiles(Group group) {
        reach(group).withdrawMembersWithoutFiles();
    }

    @Override
    public <T, R> List<R> sideBySide(List<T> groups, Function<T, R> work) {
        return groups.stream().map(work).toList();
    }

    private SimStagedGroup reach(Group group) {
        return new SimStagedGroup(world, world.files.get(group), process, id);
    }
}
