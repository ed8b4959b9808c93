package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.filebuild.BuildRequest;
import cutline.job.HeldLease;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesProgress;
import cutline.restore.files.FilesRows;
import cutline.restore.files.GroupFileSwap;
import cutline.restore.files.GroupSteps;
import cutline.sim.ReplicatedData.Documents;
import cutline.sim.ReplicatedData.Kind;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** A group's steps over a {@link FakeReplicaSet}, which has one staging collection and no indexes. */
record SimGroupSteps(SimStagedGroup group, FilesRows rows, HeldLease heldLease) implements GroupSteps {
    @Override
    public void requestBuilds() {
        rows.buildRequest()
                .fix(() -> new BuildRequest(new StoreAddress("", "", null), ClusterTime.MIN, null, List.of()));
    }

    @Override
    public boolean hasBuilds() {
        return true;
    }

    @Override
    public void defineIndexes() {}

    @Override
    public void loadPlanned() {}

    @Override
    public List<UUID> awaitBuilt() {
        fileSwap(group).awaitSuitableBuild();
        return List.of();
    }

    @Override
    public void requireHarmlessRestarts() {}

    @Override
    public ClusterTime adopt(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        SimStagedGroup searched = group.searchedTo(progress.searchedTo(), onSearched);
        fileSwap(searched).adopt(group.id.hashCode() % 4 == 0);
        return searched.searchedTo();
    }

    @Override
    public void dropTripwire() {
        group.commit(_ -> set().append(Kind.DROP_TRIPWIRE, group.id));
    }

    /** Fenced as by a {@link cutline.restore.fence.CommandFence}. */
    @Override
    public void emptyStaging(FileSwapPlan plan) {
        int token = set().revocations;
        heldLease.renew();
        if (!group.commit(_ -> token == set().revocations && set().append(Kind.EMPTY_STAGING, group.id) != null)) {
            throw FakeReplicaSet.lost();
        }
        group.commit(_ -> set().revocations++);
    }

    @Override
    public Filled finish(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        ClusterTime from = progress.armed() ? progress.searchedTo() : load();
        // The server builds the other indexes.
        Runnable work = () -> group.process.sleep(group.world.upToSeconds(2));
        return new Filled(new SimStagingSearch(group, from).intactAfter(work, onSearched), 0);
    }

    /** Returns the time at which it has read the documents back. */
    private ClusterTime load() {
        return group.commit(primary -> {
                    // Inserts name the staging collection, so none lands once the restore is decided.
                    if (set().switches.containsKey(group.id)) {
                        return Optional.<ClusterTime>empty();
                    }
                    ClusterTime time =
                            ClusterTime.of(set().append(Kind.LOAD, group.id).time(), 1);
                    return Optional.of(time).filter(_ -> primary.data.staging().get(group.id) == Documents.EXACT);
                })
                .orElseThrow(() -> new Failure("staging does not hold what was loaded"));
    }

    private GroupFileSwap fileSwap(SimStagedGroup staged) {
        return new GroupFileSwap(group.id, rows, staged, heldLease, group.process);
    }

    private FakeReplicaSet set() {
        return group.set;
    }
}
