package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.filebuild.BuiltFiles;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.OplogSize;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.FilesRows;
import cutline.restore.files.GroupFileSwap;
import cutline.restore.files.GroupFiles;
import cutline.restore.files.GroupState;
import cutline.restore.files.StagedGroup;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.restore.protocol.FilesRowIds;
import cutline.restore.protocol.TaskRun;
import cutline.sim.ReplicatedData.Entry;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonDocument;

/**
 * The real {@link GroupFiles} and {@link GroupFileSwap} over a {@link FakeReplicaSet}. The switch and the ending around it are one write each here;
 * {@link RestoreSimulation} runs the real ones.
 */
record SimFilesJob(World world, SimProcess process, String id) implements Job, StagedGroup {
    @Override
    public void run(HeldLease heldLease) {
        if (!world.files.switches.containsKey(id)) {
            FilesRows rows = new FilesRows(process.control, id, world.config().group);
            new GroupFiles(rows, new SimGroupSteps(this, rows, heldLease), new TaskRun(heldLease, "fill"))
                    .runUntil(GroupState.READY);
            withdrawMembersWithoutFiles();
        }
        end(true);
    }

    @Override
    public void fail(HeldLease heldLease, Failure failure) {
        world.files.reasons.putIfAbsent(id, failure.getMessage());
        end(false);
    }

    @Override
    public Membership membership() {
        if (world.files.switches.containsKey(id)) {
            throw new Failure("it has been decided");
        }
        return onPrimary(primary -> new Membership(
                world.files.members.stream()
                        .map(member -> new DataMember(
                                member.host,
                                true,
                                true,
                                false,
                                member.equals(primary),
                                member.answers(),
                                true,
                                Duration.ZERO))
                        .toList(),
                FakeReplicaSet.MAJORITY));
    }

    @Override
    public Optional<String> whyNotArm(Set<String> haveFiles) {
        return world.files.members.stream()
                .filter(member -> !member.mayBeStopped && !haveFiles.contains(member.host))
                .findFirst()
                .map(member -> "no agent may restart " + member.host);
    }

    @Override
    public FileSwapPlan insertTripwire(BuiltFiles built) {
        Entry staged = commit(primary -> find(primary, Kind.STAGE).orElseGet(() -> world.files.append(Kind.STAGE, id)));
        return new FileSwapPlan(
                id,
                built.digest(),
                ClusterTime.of(staged.time(), 1),
                List.of(destination("data", FakeMemberDisk.staging(id)), destination("tripwire", Tripwire.name(id))));
    }

    @Override
    public void requireUnchanged(FileSwapPlan plan) {
        if (onPrimary(primary -> find(primary, Kind.DROP_TRIPWIRE)).isPresent()) {
            throw new Failure("a client wrote to the tripwire");
        }
    }

    @Override
    public boolean mayLeaveSlowMembers() {
        return world.files.mayLeaveSlowMembers;
    }

    @Override
    public OplogSize oplog() {
        return onPrimary(_ -> world.files.oplogSize());
    }

    @Override
    public void brake(FileSwapPlan plan) {
        commit(_ -> world.files.append(Kind.BRAKE, id));
    }

    @Override
    public Arming arm(FileSwapPlan plan) {
        process.mayBeStruck(FakeMemberDisk.RISK * 4);
        if (world.strikes(world.lastingErrors) || world.files.losesTheTripwire) {
            onPrimary(_ -> world.files.append(Kind.DROP_TRIPWIRE, id));
        }
        return commit(primary -> {
            TripwireDocument tripwire = primary.data.tripwire(id);
            if (tripwire != TripwireDocument.WITHOUT_BALLAST) {
                return tripwire == TripwireDocument.ABSENT ? Arming.NOTHING_TO_ARM : Arming.PRIMARY_LACKS_FILES;
            }
            if (find(primary, Kind.ARM).isEmpty()) {
                world.files.invariants.arms(id);
                world.files.append(Kind.ARM, id);
                if (world.strikes(world.lastingErrors * 2) || world.files.endsAtTheArm) {
                    world.files.switches.putIfAbsent(id, false);
                    process.crash();
                }
            }
            return Arming.ARMED;
        });
    }

    @Override
    public boolean isTakingOutput() {
        return false;
    }

    @Override
    public void stepDown() {
        onPrimary(primary -> {
            world.files.stepDown();
            return primary;
        });
    }

    /** As {@link cutline.restore.files.MembersWithoutFiles} does. */
    private void withdrawMembersWithoutFiles() {
        world.files.committed.stream()
                .filter(entry -> entry.kind() == Kind.ARM && entry.restore().equals(id))
                .findAny()
                .ifPresent(arm -> world.files.members.stream()
                        .filter(member -> member.serves()
                                && !member.oplog.contains(arm)
                                && member.data.tripwire(id) != TripwireDocument.WITHOUT_BALLAST)
                        .forEach(member -> member.inMaintenance = true));
    }

    private void end(boolean wanted) {
        boolean switches =
                process.call(() -> world.files.switches.computeIfAbsent(id, _ -> wanted), FakeReplicaSet::lost);
        if (!switches) {
            commit(_ -> world.files.append(Kind.DROP_TRIPWIRE, id));
        }
        commit(_ -> world.files.append(switches ? Kind.RENAME : Kind.DROP_STAGING, id));
        commit(_ -> world.files.append(Kind.DROP_TRIPWIRE, id));
        FilesRowIds.discard(process.control, id);
        process.control.operations().finish(new Result(id, Operation.Kind.RESTORE, switches, null, null, 0, 0));
    }

    Optional<Entry> find(FakeMongod primary, Kind kind) {
        return primary.oplog.stream()
                .filter(entry -> entry.kind() == kind && entry.restore().equals(id))
                .findAny();
    }

    /** As a write at majority: the reply counts only if the primary that gave it commits all it had. */
    <T> T commit(Function<FakeMongod, T> request) {
        Entry[] newest = new Entry[1];
        T reply = onPrimary(primary -> {
            T result = request.apply(primary);
            newest[0] = primary.oplog.getLast();
            return result;
        });
        if (!world.files.commit(process) || !world.files.committed.contains(newest[0])) {
            throw FakeReplicaSet.lost();
        }
        return reply;
    }

    /** Like the driver, it waits a while for a primary. */
    private <T> T onPrimary(Function<FakeMongod, T> request) {
        world.files.awaitPrimary(process);
        return process.call(() -> Optional.ofNullable(world.files.primary()).map(request), FakeReplicaSet::lost)
                .orElseThrow(FakeReplicaSet::lost);
    }

    private static Destination destination(String built, Name name) {
        return new Destination(built, name, FakeMemberDisk.uuid(name), new BsonDocument(), List.of());
    }
}
