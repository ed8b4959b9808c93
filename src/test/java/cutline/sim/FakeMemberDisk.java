package cutline.sim;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.member.MemberDisk;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import cutline.sim.ReplicatedData.Documents;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.UnfinishableChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.bson.BsonDocument;

/** A member's data folder as its agent reaches it. The agent may be paused or killed before any change to it. */
record FakeMemberDisk(World world, FakeMongod member, SimProcess process) implements MemberDisk {
    static final long DOCUMENTS = 1000;
    /** A restart is a few steps long, and is where the races are. */
    static final int RISK = 15;

    private static final int BUILD_STEPS = 8;
    private static final Duration READING = Duration.ofSeconds(6);

    /** @param documents null once they have been moved into place */
    record Files(int steps, BuiltFiles built, Documents documents, FileSwapPlan plan) {}

    /** All but the server's own data. Emptying the folder replaces this object, and so the lock too. */
    static final class Folder {
        String run;
        boolean swappedSinceStart;
        /** The restore being swapped in, or empty while the files are being set aside. Null if the barrier is down. */
        String barrier;

        /** It was copied, and put back later. */
        boolean isCopy;

        /** The server has a table with a bad block, at which it exits sooner or later. */
        boolean isDamaged;

        private boolean hasUnchecked;
        private final Set<String> checked = new HashSet<>();
        private SimProcess lockedBy;
        private boolean hasSide;
        private String stoppedRun;
        private ClusterTime withdrawnUntil;
        private final Map<String, Stops> stops = new HashMap<>();
        private boolean hasAside;
        private final TreeMap<String, Files> files = new TreeMap<>();

        boolean isLocked() {
            return lockedBy != null && !lockedBy.hasCrashed();
        }

        boolean hasSide() {
            return hasSide;
        }

        void deleteSide() {
            hasSide = false;
            stoppedRun = null;
            hasAside = false;
            hasUnchecked = false;
            files.clear();
            stops.clear();
            withdrawnUntil = null;
        }

        Folder copy() {
            Folder copy = new Folder();
            copy.isCopy = true;
            copy.run = run;
            copy.isDamaged = isDamaged;
            copy.hasUnchecked = hasUnchecked;
            copy.swappedSinceStart = swappedSinceStart;
            copy.barrier = barrier;
            copy.hasSide = hasSide;
            copy.stoppedRun = stoppedRun;
            copy.hasAside = hasAside;
            copy.files.putAll(files);
            copy.stops.putAll(stops);
            copy.withdrawnUntil = withdrawnUntil;
            return copy;
        }
    }

    static Name staging(String restore) {
        return new Name("shop", restore);
    }

    static UUID uuid(Name name) {
        return UUID.nameUUIDFromBytes(name.toString().getBytes(StandardCharsets.UTF_8));
    }

    static Optional<StoredCollection> stored(ReplicatedData data, Name name) {
        boolean exists = name.db().equals("admin")
                ? data.tripwires().containsKey(name.collection().replace(Tripwire.PREFIX, ""))
                : data.staging().containsKey(name.collection());
        return Optional.of(new StoredCollection(uuid(name), new BsonDocument(), List.of()))
                .filter(_ -> exists);
    }

    @Override
    public Optional<String> run() {
        return Optional.ofNullable(member.folder.run);
    }

    @Override
    public long lastWrite() {
        return member.state == FakeMongod.State.DOWN || member.isFrozen()
                ? 0
                : world.uptime().toSeconds();
    }

    @Override
    public boolean isBarred() {
        return member.folder.barrier != null;
    }

    @Override
    public Optional<Locked> lock(Duration timeout) {
        Duration began = world.uptime();
        process.mayBeStruck(1);
        while (member.state != FakeMongod.State.DOWN || member.folder.isLocked()) {
            if (world.since(began).compareTo(timeout) >= 0) {
                return Optional.empty();
            }
            process.sleep(Duration.ofMillis(90));
        }
        member.folder.lockedBy = process;
        member.awaitsItsAgent = false;
        return Optional.of(new Held(member.folder, this));
    }

    @Override
    public boolean hasSideFolder() {
        return member.folder.hasSide;
    }

    @Override
    public void createSideFolder() {
        member.folder.hasSide = true;
    }

    @Override
    public List<String> restores() {
        return List.copyOf(member.folder.files.keySet());
    }

    @Override
    public Future<Optional<String>> checkFormat() {
        CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();
        world.scheduler.spawn(() -> {
            world.sleep(world.upToSeconds(3));
            if (member.serves()) {
                verdict.complete(Optional.of("another format").filter(_ -> world.strikes(world.lastingErrors / 4)));
            } else {
                verdict.completeExceptionally(FakeReplicaSet.lost());
            }
        });
        return verdict;
    }

    @Override
    public Future<ClusterTime> takeCheckpoint() {
        process.mayBeStruck(1);
        if (member.serves()) {
            member.takeCheckpointAtCommitPoint();
        }
        return CompletableFuture.completedFuture(member.timeAt(member.checkpoint));
    }

    @Override
    public RunningBuild build(String operation, BuildRequest request) {
        side().files.putIfAbsent(operation, new Files(0, null, null, null));
        return new RunningBuild() {
            @Override
            public BuildProgress progress() {
                int steps = files(operation).map(Files::steps).orElse(0);
                return new BuildProgress(
                        steps,
                        BUILD_STEPS,
                        member.buildNeverEnds ? world.uptime().toSeconds() : steps);
            }

            @Override
            public Optional<BuiltFiles> await(Duration timeout) {
                process.sleep(timeout);
                Files files = files(operation).orElseThrow(FakeMemberDisk::gone);
                if (files.built() == null && !member.buildNeverEnds && world.strikes(member.buildPace)) {
                    side().files
                            .put(
                                    operation,
                                    files.steps() < BUILD_STEPS
                                            ? new Files(files.steps() + 1, null, null, null)
                                            : finished(operation));
                }
                Optional<BuiltFiles> built = built(operation);
                member.takesFromPeers &= built.isEmpty();
                return built;
            }

            @Override
            public boolean isServingPeer() {
                return member.set.members.stream().anyMatch(peer -> peer.takesFromPeers);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public boolean hasBuilt(String operation) {
        return built(operation).isPresent();
    }

    @Override
    public Optional<BuiltFiles> built(String operation) {
        return files(operation).map(Files::built);
    }

    @Override
    public Freshness freshness(String operation) {
        return member.folder.checked.contains(operation) ? Freshness.CHECKED : Freshness.FRESH;
    }

    @Override
    public RunningCheck checkBuilt(String operation) {
        member.folder.checked.add(operation);
        return new Check(() -> true, () -> false);
    }

    @Override
    public boolean hasUncheckedFiles() {
        return member.folder.hasUnchecked;
    }

    @Override
    public RunningCheck checkSwapped() {
        Duration began = world.uptime();
        BooleanSupplier hasRead = () -> world.since(began).compareTo(READING) >= 0;
        return new Check(
                () -> {
                    member.folder.hasUnchecked &= member.folder.isDamaged || !hasRead.getAsBoolean();
                    return !member.folder.hasUnchecked;
                },
                () -> member.folder.isDamaged && hasRead.getAsBoolean());
    }

    private record Check(BooleanSupplier hasEnded, BooleanSupplier hasFound) implements RunningCheck {
        @Override
        public long progress() {
            return 0;
        }

        @Override
        public boolean await(Duration timeout) {
            return hasEnded.getAsBoolean();
        }

        @Override
        public Optional<String> damage() {
            return Optional.of("a bad block").filter(_ -> hasFound.getAsBoolean());
        }

        @Override
        public void close() {}
    }

    @Override
    public void keep(FileSwapPlan plan) {
        Folder folder = side();
        Files files = files(plan.operation()).orElseThrow(FakeMemberDisk::gone);
        folder.files.put(plan.operation(), new Files(files.steps(), files.built(), files.documents(), plan));
    }

    @Override
    public Optional<FileSwapPlan> plan(String operation) {
        return files(operation).map(Files::plan);
    }

    @Override
    public void discardBuild(String operation) {
        process.mayBeStruck(RISK);
        member.folder.files.computeIfPresent(operation, (_, files) -> new Files(0, null, null, files.plan()));
    }

    @Override
    public void discard(String operation) {
        process.mayBeStruck(RISK);
        member.folder.files.remove(operation);
        member.folder.stops.remove(operation);
    }

    @Override
    public void keepForNextTry(String operation) {
        discardBuild(operation);
    }

    @Override
    public void tidy() {
        Folder folder = member.folder;
        folder.hasSide &= !folder.files.isEmpty()
                || folder.stoppedRun != null
                || folder.withdrawnUntil != null
                || folder.hasAside
                || folder.hasUnchecked;
    }

    @Override
    public Optional<String> stoppedRun() {
        return Optional.ofNullable(member.folder.stoppedRun);
    }

    @Override
    public void noteStop(String run) {
        process.mayBeStruck(RISK);
        side().stoppedRun = run;
        if (!member.folder.isLocked()) {
            member.set.beforeAShutdown.accept(member);
        }
    }

    @Override
    public void forgetStop() {
        process.mayBeStruck(RISK);
        member.folder.stoppedRun = null;
    }

    @Override
    public Stops stops(String operation) {
        return member.folder.stops.getOrDefault(operation, Stops.NONE);
    }

    @Override
    public void noteStops(String operation, Stops stops) {
        side().stops.put(operation, stops);
    }

    @Override
    public Optional<ClusterTime> withdrawnUntil() {
        return Optional.ofNullable(member.folder.withdrawnUntil);
    }

    @Override
    public void noteWithdrawal(ClusterTime until) {
        side().withdrawnUntil = until;
    }

    @Override
    public void forgetWithdrawal() {
        process.mayBeStruck(RISK);
        member.folder.withdrawnUntil = null;
    }

    @Override
    public boolean hasRoomForCopy() {
        return true;
    }

    @Override
    public void discardAside() {
        if (member.folder.hasAside) {
            member.set.invariants.discardsAside(member);
            member.folder.hasAside = false;
        }
    }

    private Files finished(String operation) {
        Documents documents = member.set.flawedWriters.contains(operation)
                ? Documents.INCOMPLETE
                : world.strikes(world.lastingErrors) ? Documents.ALTERED : Documents.EXACT;
        String digest = documents == Documents.ALTERED ? "altered by " + member.host : operation;
        List<BuiltCollection> collections = List.of("data", "tripwire").stream()
                .map(name -> new BuiltCollection(
                        name,
                        DOCUMENTS,
                        DOCUMENTS,
                        0L,
                        "",
                        new BuiltCollection.BuiltTable("", "", 0, 0),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        false))
                .toList();
        return new Files(BUILD_STEPS, new BuiltFiles(digest, collections), documents, null);
    }

    private Optional<Files> files(String operation) {
        return Optional.ofNullable(member.folder.files.get(operation));
    }

    private Folder side() {
        process.mayBeStruck(1);
        if (!member.folder.hasSide) {
            throw gone();
        }
        return member.folder;
    }

    private static RuntimeException gone() {
        return new UncheckedIOException(World.INJECTED, new IOException());
    }

    /** As with the real folder, no change goes through once the locked {@code mongod.lock} has been deleted. */
    private record Held(Folder folder, FakeMemberDisk disk) implements Locked {
        @Override
        public void finishBegun() {
            FakeMongod member = member();
            String restore = folder.barrier;
            if (restore == null) {
                return;
            }
            if (restore.isEmpty()) {
                member.forgetData();
            } else {
                Files files = disk.files(restore)
                        .filter(found -> found.documents() != null)
                        .orElseThrow(() -> new UnfinishableChange(Path.of(restore)));
                // Tables that were created after the checkpoint are thrown away at the start, and created again.
                if (member.disk.staging().containsKey(restore)) {
                    member.disk = member.disk.with(restore, files.documents(), TripwireDocument.WITHOUT_BALLAST);
                }
                folder.files.put(restore, new Files(files.steps(), files.built(), null, files.plan()));
                folder.swappedSinceStart = true;
                member.seenOnDisk = member.disk;
            }
            folder.barrier = null;
        }

        @Override
        public ClusterTime checkpointTime() {
            FakeMongod member = member();
            return member.timeAt(member.checkpoint);
        }

        @Override
        public boolean hasUnstartedSwap() {
            return folder.swappedSinceStart;
        }

        @Override
        public boolean hasBallast(String operation) {
            return member().seenOnDisk.tripwire(operation) == TripwireDocument.WITH_BALLAST;
        }

        @Override
        public Optional<StoredCollection> collection(Name name) {
            return stored(member().seenOnDisk, name);
        }

        @Override
        public Optional<String> groupId() {
            return Optional.of(member().set.group.id());
        }

        @Override
        public void swap(FileSwapPlan plan, BuiltFiles built, OplogTail tail) {
            FakeMongod member = member();
            if (disk.files(plan.operation()).map(Files::documents).isEmpty()) {
                throw new Refused("the files are gone");
            }
            member().set.invariants.swaps(member, plan.operation());
            if (!folder.checked.remove(plan.operation())) {
                folder.hasUnchecked = true;
                folder.isDamaged |= member().set.rots.test(member);
            }
            if (tail == OplogTail.FETCH_AGAIN) {
                cutOplog(member, member.timeAt(member.checkpoint));
            }
            folder.barrier = plan.operation();
            member().set.duringASwap.accept(member);
            if (disk.world.strikes(disk.world.lastingErrors)) {
                // The worst moment for both.
                member().set.switches.putIfAbsent(plan.operation(), false);
                disk.process.crash();
            }
            finishBegun();
        }

        @Override
        public void cutOplog(String operation, ClusterTime after) {
            cutOplog(member(), after);
            folder.swappedSinceStart = true;
        }

        private void cutOplog(FakeMongod member, ClusterTime after) {
            member().set.invariants.cutsOplog(member);
            member.oplog.removeIf(entry -> entry.time() > after.seconds());
            member.fetchedASecondArm = false;
        }

        @Override
        public void setAside() {
            member().set.invariants.setsAside(member());
            folder.barrier = "";
            folder.hasAside = true;
            disk.member.timesSetAside++;
            member().set.duringASwap.accept(disk.member);
            finishBegun();
        }

        @Override
        public void close() {
            folder.lockedBy = null;
        }

        private FakeMongod member() {
            disk.process.mayBeStruck(RISK);
            if (!disk.member.folder.equals(folder)) {
                throw gone();
            }
            return disk.member;
        }
    }
}
