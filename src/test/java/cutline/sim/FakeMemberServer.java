package cutline.sim;

import cutline.mongo.OplogSize;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.ArmNotice;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.files.member.MemberServer;
import cutline.sim.ReplicatedData.Documents;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** A member as its agent reaches it. */
record FakeMemberServer(World world, FakeMongod member, SimProcess process) implements MemberServer {
    @Override
    public Optional<String> obstacle() {
        return Optional.empty();
    }

    @Override
    public boolean isTakingOutput() {
        return false;
    }

    @Override
    public Optional<String> lossByRestart() {
        return Optional.empty();
    }

    @Override
    public Optional<Condition> condition() {
        process.mayBeStruck(1);
        if (!member.answers()) {
            process.sleep(Duration.ofMillis(500));
            return Optional.empty();
        }
        return Optional.of(new Condition(
                member.showsAsHealthy(),
                !member.serves(),
                member.timeAt(member.oplog.size()),
                member.timeAt(member.committed())));
    }

    @Override
    public TripwireDocument tripwire(String operation) {
        return read(() -> member.data.tripwire(operation));
    }

    @Override
    public Optional<CollectionStats> collectionStats(Destination collection) {
        String restore = collection.name().collection().replace(Tripwire.PREFIX, "");
        return read(() -> FakeMemberDisk.stored(member.data, collection.name()).map(stored -> {
            Documents documents = member.data.staging().get(restore);
            boolean whole = documents == Documents.EXACT || documents == Documents.ALTERED;
            return new CollectionStats(whole ? FakeMemberDisk.DOCUMENTS : 1, FakeMemberDisk.DOCUMENTS, stored);
        }));
    }

    /** A request that was not refused may be lost, or be carried out when a frozen server wakes. */
    @Override
    public Future<Optional<String>> shutDown(boolean handOver, Supplier<Optional<String>> lastObjection) {
        process.mayBeStruck(FakeMemberDisk.RISK);
        Optional<String> objection = lastObjection.get();
        if (objection.isPresent()) {
            return CompletableFuture.completedFuture(objection);
        }
        if (world.strikes(world.requestFaults * 5)) {
            return CompletableFuture.completedFuture(Optional.of("refused").filter(_ -> world.random.nextBoolean()));
        }
        CompletableFuture<Optional<String>> reply = new CompletableFuture<>();
        Duration delay = world.upToSeconds(world.strikes(world.requestFaults * 10) ? 25 : 1);
        String run = member.folder.run;
        world.scheduler.spawn(() -> {
            world.sleep(delay);
            while (member.isFrozen() && member.state != FakeMongod.State.DOWN) {
                world.sleep(Duration.ofMillis(100));
            }
            // Only a live agent's driver can take it to a later run.
            if (member.answers() && (member.folder.run.equals(run) || !(process.hasCrashed() || reply.isCancelled()))) {
                member.shutDown();
            }
            reply.complete(Optional.empty());
        });
        return reply;
    }

    @Override
    public void start() {
        process.mayBeStruck(FakeMemberDisk.RISK);
        if (!member.set.supervised) {
            member.start();
        }
    }

    @Override
    public boolean isDelayed() {
        return false;
    }

    @Override
    public void freeze() {}

    @Override
    public boolean isInMaintenance() {
        return member.serves() && member.inMaintenance;
    }

    @Override
    public void setMaintenance(boolean on) {
        process.mayBeStruck(FakeMemberDisk.RISK);
        if (member.serves() && !member.equals(member.set.primary())) {
            member.inMaintenance = on;
        }
    }

    @Override
    public Future<?> requestMaintenance() {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        world.scheduler.spawn(() -> {
            while (!member.answers() && !answered.isDone() && !process.hasCrashed()) {
                world.sleep(Duration.ofMillis(100));
            }
            if (!answered.isDone() && !process.hasCrashed() && !member.equals(member.set.primary())) {
                member.inMaintenance = true;
            }
            answered.complete(null);
        });
        return answered;
    }

    @Override
    public OplogSize oplog() {
        return member.set.oplogSize();
    }

    @Override
    public boolean groupHasArm(ArmNotice notice) {
        return member.set.committed.stream()
                .anyMatch(entry -> entry.kind() == Kind.ARM && entry.restore().equals(notice.operation()));
    }

    @Override
    public boolean canBeSpared() {
        return member.set.members.stream().allMatch(other -> other.equals(member) || other.showsAsHealthy());
    }

    @Override
    public boolean commitWrite() {
        return member.set.commit(process);
    }

    private <T> T read(Supplier<T> request) {
        process.mayBeStruck(1);
        if (!member.serves()) {
            throw FakeReplicaSet.lost();
        }
        return request.get();
    }
}
