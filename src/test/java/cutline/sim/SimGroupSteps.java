package cutline.sim;

import cutline.base.ClusterTime;
import cutline.filebuild.BuildRequest;
import cutline.job.HeldLease;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesNotTaken;
import cutline.restore.files.FilesProgress;
import cutline.restore.files.FilesRows;
import cutline.restore.files.GroupFileSwap;
import cutline.restore.files.GroupSteps;
import cutline.sim.ReplicatedData.Kind;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A group's steps over a {@link FakeReplicaSet}, which has one staging collection and no indexes. */
record SimGroupSteps(SimFilesJob job, FilesRows rows, HeldLease heldLease) implements GroupSteps {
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
        GroupFileSwap fileSwap = fileSwap();
        fileSwap.awaitFormatChecks().ifPresent(difference -> {
            throw new FilesNotTaken(difference);
        });
        fileSwap.awaitBuilt();
        return List.of();
    }

    @Override
    public void requireHarmlessRestarts() {}

    @Override
    public ClusterTime adopt(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        return fileSwap().adopt(job.id().hashCode() % 4 == 0).tripwireAt();
    }

    @Override
    public void dropTripwire() {
        job.commit(_ -> set().append(Kind.DROP_TRIPWIRE, job.id()));
    }

    /** Fenced as by a {@link cutline.restore.fence.CommandFence}. */
    @Override
    public void emptyStaging(FileSwapPlan plan) {
        int token = set().revocations;
        heldLease.renew();
        if (!job.commit(_ -> token == set().revocations && set().append(Kind.EMPTY_STAGING, job.id()) != null)) {
            throw FakeReplicaSet.lost();
        }
        job.commit(_ -> set().revocations++);
    }

    @Override
    public Filled finish(FilesProgress progress, Consumer<ClusterTime> onSearched) {
        if (!progress.armed()) {
            // Inserts name the staging collection, so none lands once the restore is decided.
            job.commit(_ -> set().switches.containsKey(job.id()) || set().append(Kind.LOAD, job.id()) != null);
        }
        return new Filled(ClusterTime.MIN, 0);
    }

    private GroupFileSwap fileSwap() {
        return new GroupFileSwap(job.id(), rows, job, heldLease, job.process());
    }

    private FakeReplicaSet set() {
        return job.world().files;
    }
}
