package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.filebuild.BuiltFiles;
import cutline.mongo.OplogSize;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.StagedGroup;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.sim.ReplicatedData.Entry;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bson.BsonDocument;

/** A {@link FakeReplicaSet} as one process reaches it for the restore {@code id}. */
final class SimStagedGroup implements StagedGroup {
    final World world;
    final FakeReplicaSet set;
    final SimProcess process;
    final String id;
    private ClusterTime searchedTo = ClusterTime.MIN;
    private Consumer<ClusterTime> onSearched = _ -> {};

    SimStagedGroup(World world, FakeReplicaSet set, SimProcess process, String id) {
        this.world = world;
        this.set = set;
        this.process = process;
        this.id = id;
    }

    /** The same group, for a holder that goes on from an earlier one's search. */
    SimStagedGroup searchedTo(ClusterTime time, Consumer<ClusterTime> onLater) {
        SimStagedGroup next = new SimStagedGroup(world, set, process, id);
        next.searchedTo = time == null ? ClusterTime.MIN : time;
        next.onSearched = onLater;
        return next;
    }

    ClusterTime searchedTo() {
        return searchedTo;
    }

    @Override
    public Membership membership() {
        if (set.switches.containsKey(id)) {
            throw new Failure("it has been decided");
        }
        return onPrimary(primary -> new Membership(
                set.members.stream()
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
        return set.members.stream()
                .filter(member -> !member.mayBeStopped && !haveFiles.contains(member.host))
                .findFirst()
                .map(member -> "no agent may restart " + member.host);
    }

    @Override
    public FileSwapPlan insertTripwire(BuiltFiles built) {
        Entry staged = commit(primary -> find(primary, Kind.STAGE).orElseGet(() -> set.append(Kind.STAGE, id)));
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
        SimStagingSearch search = new SimStagingSearch(this, searchedTo.max(plan.tripwireAt()));
        search.search();
        searchedTo = search.searchedTo();
        onSearched.accept(searchedTo);
    }

    @Override
    public boolean mayLeaveSlowMembers() {
        return set.mayLeaveSlowMembers;
    }

    @Override
    public OplogSize oplog() {
        return onPrimary(_ -> set.oplogSize());
    }

    @Override
    public void brake(FileSwapPlan plan) {
        commit(_ -> set.append(Kind.BRAKE, id));
    }

    @Override
    public Arming arm(FileSwapPlan plan) {
        process.mayBeStruck(FakeMemberDisk.RISK * 4);
        if (set.rollsTheDropBack) {
            return Arming.NOTHING_TO_ARM;
        }
        if (world.strikes(world.lastingErrors) || set.losesTheTripwire) {
            onPrimary(_ -> set.append(Kind.DROP_TRIPWIRE, id));
        }
        return commit(primary -> {
            TripwireDocument tripwire = primary.data.tripwire(id);
            if (tripwire != TripwireDocument.WITHOUT_BALLAST) {
                return tripwire == TripwireDocument.ABSENT ? Arming.NOTHING_TO_ARM : Arming.PRIMARY_LACKS_FILES;
            }
            if (find(primary, Kind.ARM).isEmpty()) {
                set.invariants.arms(id);
                set.append(Kind.ARM, id);
                if (world.strikes(world.lastingErrors * 2) || set.endsAtTheArm) {
                    set.switches.putIfAbsent(id, false);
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
            set.stepDown();
            return primary;
        });
    }

    /** As {@link cutline.restore.files.MembersWithoutFiles} does. */
    void withdrawMembersWithoutFiles() {
        set.committed.stream()
                .filter(entry -> entry.kind() == Kind.ARM && entry.restore().equals(id))
                .findAny()
                .ifPresent(arm -> set.members.stream()
                        .filter(member -> member.serves()
                                && !member.oplog.contains(arm)
                                && member.data.tripwire(id) != TripwireDocument.WITHOUT_BALLAST)
                        .forEach(member -> member.inMaintenance = true));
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
        if (!set.commit(process) || !set.committed.contains(newest[0])) {
            throw FakeReplicaSet.lost();
        }
        return reply;
    }

    /** Like the driver, it waits a while for a primary. */
    <T> T onPrimary(Function<FakeMongod, T> request) {
        set.awaitPrimary(process);
        return process.call(() -> Optional.ofNullable(set.primary()).map(request), FakeReplicaSet::lost)
                .orElseThrow(FakeReplicaSet::lost);
    }

    private static Destination destination(String built, Name name) {
        return new Destination(built, name, FakeMemberDisk.uuid(name), new BsonDocument(), List.of());
    }
}
