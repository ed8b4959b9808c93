package cutline.sim;

import cutline.base.ClusterTime;
import cutline.sim.ReplicatedData.Entry;
import cutline.sim.ReplicatedData.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One member's process, oplog and data folder. A start replays its oplog from its last checkpoint. */
final class FakeMongod {
    enum State {
        DOWN,
        RECOVERING,
        SYNCING,
        SERVING
    }

    final String host;
    private final World world;
    final FakeReplicaSet set;
    State state = State.SERVING;
    Duration frozenUntil = Duration.ZERO;
    /** The chance that it replicates in one tick. */
    double pace = 1;
    /** The chance that its agent's build takes a step when it is looked at. */
    double buildPace = 1;
    /** While this is set its build shows progress, and gets no nearer to its end. */
    boolean buildNeverEnds;

    /** Until its build ends. */
    boolean takesFromPeers;

    List<Entry> oplog = new ArrayList<>();
    ReplicatedData data = ReplicatedData.ORIGINAL;
    /** How many entries the files are sure to hold. Negative for an empty folder. */
    int checkpoint;

    ReplicatedData disk = ReplicatedData.ORIGINAL;
    /** A checkpoint's files can show changes from after its time, which a start undoes. */
    ReplicatedData seenOnDisk = ReplicatedData.ORIGINAL;

    FakeMemberDisk.Folder folder = new FakeMemberDisk.Folder();
    int crashesAtAnArm;
    int timesSetAside;
    /** When the first stopped it. Its next start replays to the second, with no chance of a checkpoint. */
    boolean fetchedASecondArm;

    boolean inMaintenance;
    /** Whether an agent has ever allowed it. */
    boolean mayBeStopped = true;
    /** Until its next start. */
    boolean exitedAtABadBlock;
    /** From a clean stop until its agent has the lock, or it is started. */
    boolean awaitsItsAgent;

    int locksLostToASupervisor;

    private Duration brakedUntil = Duration.ZERO;
    private int runs;
    private Duration busyUntil = Duration.ZERO;
    private FakeMongod source;
    private int syncFrom;
    private List<Entry> cloned = List.of();
    private boolean clonedAll;

    FakeMongod(World world, FakeReplicaSet set, String host) {
        this.world = world;
        this.set = set;
        this.host = host;
        folder.run = host + "#0";
    }

    boolean answers() {
        return (state == State.SERVING || state == State.SYNCING) && !isFrozen();
    }

    boolean serves() {
        return state == State.SERVING && !isFrozen();
    }

    boolean showsAsHealthy() {
        return serves() && !inMaintenance;
    }

    boolean isFrozen() {
        return world.uptime().compareTo(frozenUntil) < 0;
    }

    boolean holds(int count, List<Entry> log) {
        return count == 0 || (oplog.size() >= count && oplog.get(count - 1).equals(log.get(count - 1)));
    }

    /** How many of its entries are committed. */
    int committed() {
        int count = Math.min(oplog.size(), set.committed.size());
        while (!holds(count, set.committed)) {
            count--;
        }
        return count;
    }

    ClusterTime timeAt(int count) {
        return count <= 0
                ? ClusterTime.MIN
                : ClusterTime.of(oplog.get(count - 1).time(), 1);
    }

    void exitAtABadBlock() {
        kill();
        exitedAtABadBlock = true;
    }

    boolean exitsAtEachStart() {
        return checkpoint >= 0 && replay(disk, oplog, checkpoint, oplog.size()) == null;
    }

    /** False if another process has the lock. Under the barrier it exits at once. */
    boolean start() {
        if (state != State.DOWN || folder.barrier != null) {
            return true;
        }
        if (folder.isLocked()) {
            return false;
        }
        folder.run = host + "#" + ++runs;
        folder.swappedSinceStart = false;
        inMaintenance = false;
        exitedAtABadBlock = false;
        if (awaitsItsAgent && set.supervised) {
            locksLostToASupervisor++;
        }
        awaitsItsAgent = false;
        state = State.RECOVERING;
        busyUntil = world.uptime().plus(world.upToSeconds(2));
        return true;
    }

    void kill() {
        state = State.DOWN;
        frozenUntil = Duration.ZERO;
    }

    /** It may be a little behind the commit point that the member had reported. */
    void takeCheckpointAtCommitPoint() {
        checkpointAt(world.strikes(0.9) ? committed() : checkpoint);
    }

    void shutDown() {
        if (state == State.SERVING) {
            takeCheckpointAtCommitPoint();
        }
        folder.run = null;
        awaitsItsAgent = true;
        kill();
    }

    void takeCheckpoint() {
        checkpointAt(world.random.nextInt(checkpoint, Math.max(checkpoint, committed()) + 1));
    }

    void forgetData() {
        oplog = new ArrayList<>();
        checkpoint = -1;
        folder.isDamaged = false;
        disk = ReplicatedData.ORIGINAL;
        seenOnDisk = disk;
    }

    void emptyFolder() {
        forgetData();
        folder = new FakeMemberDisk.Folder();
    }

    /** Takes a whole folder back to now when it is run. */
    Runnable copyFolder() {
        List<Entry> log = List.copyOf(oplog);
        int at = checkpoint;
        ReplicatedData files = disk;
        ReplicatedData seen = seenOnDisk;
        FakeMemberDisk.Folder copy = folder.copy();
        return () -> {
            oplog = new ArrayList<>(log);
            checkpoint = at;
            disk = files;
            seenOnDisk = seen;
            folder = copy.copy();
        };
    }

    void tick() {
        if (isFrozen() || world.uptime().compareTo(busyUntil) < 0) {
            return;
        }
        if (state == State.RECOVERING && checkpoint < 0) {
            state = State.SYNCING;
            source = null;
        } else if (state == State.RECOVERING) {
            state = State.SERVING;
            become(replay(disk, oplog, checkpoint, oplog.size()));
        } else if (state == State.SYNCING) {
            sync();
        }
    }

    /** It rolls back what the primary lacks, and acknowledges a batch before it applies it. */
    void follow(FakeMongod primary) {
        int common = Math.min(oplog.size(), primary.oplog.size());
        while (!holds(common, primary.oplog)) {
            common--;
        }
        if (common < oplog.size()) {
            oplog.subList(common, oplog.size()).clear();
            become(replay(disk, oplog, checkpoint, common));
        } else if (common < primary.oplog.size() && world.uptime().compareTo(brakedUntil) >= 0) {
            for (Entry entry : primary.oplog.subList(common, world.random.nextInt(common, primary.oplog.size()) + 1)) {
                oplog.add(entry);
                if (data.isSlowToApply(entry)) {
                    brakedUntil = world.uptime().plus(set.brakeLasts);
                    break;
                }
            }
            set.advanceCommitPoint();
            become(replay(data, oplog, common, oplog.size()));
        }
    }

    /** A member can store entries far ahead of those that it has applied. */
    void fetchAllAtOnce() {
        oplog = new ArrayList<>(set.committed);
        become(replay(disk, oplog, checkpoint, oplog.size()));
    }

    void become(ReplicatedData next) {
        if (next == null) {
            crashesAtAnArm++;
            fetchedASecondArm |= oplog.stream()
                            .skip(checkpoint)
                            .filter(entry -> entry.kind() == Kind.ARM)
                            .count()
                    > 1;
            kill();
        } else {
            data = next;
            set.invariants.serves(this);
        }
    }

    private void checkpointAt(int count) {
        if (count > checkpoint) {
            disk = replay(disk, oplog, checkpoint, count);
            checkpoint = count;
        }
        seenOnDisk = world.random.nextBoolean() ? disk : data;
    }

    /** It clones admin, then the rest, then applies the oplog, and outlasts restarts of its source. */
    private void sync() {
        busyUntil = world.uptime().plus(world.upToSeconds(3));
        FakeMongod from = source != null && world.strikes(0.95) ? source : set.anyMember();
        // A real one needs no commit point, so it also syncs while its group cannot commit for want of it.
        boolean lasts = from.committed() == from.oplog.size() || (!set.canCommit() && set.isFreshest(from));
        if (!from.serves() || !lasts) {
            return;
        }
        boolean rolledBack = !from.holds(cloned.size(), cloned);
        cloned = List.copyOf(from.oplog);
        if (!from.equals(source) || rolledBack) {
            source = from;
            syncFrom = from.oplog.size();
            data = from.data;
            clonedAll = false;
        } else if (!clonedAll) {
            data = from.data.withTripwires(data.tripwires());
            clonedAll = true;
        } else {
            ReplicatedData synced = replay(data, from.oplog, syncFrom, from.oplog.size());
            source = null;
            if (synced != null) {
                oplog = new ArrayList<>(from.oplog);
                checkpoint = oplog.size();
                disk = synced;
                seenOnDisk = synced;
                state = State.SERVING;
                become(synced);
            }
        }
    }

    /** Null if the server exits at an arm. */
    private static ReplicatedData replay(ReplicatedData from, List<Entry> log, int first, int end) {
        ReplicatedData data = from;
        for (Entry entry : log.subList(first, end)) {
            if (data.cannotApply(entry)) {
                return null;
            }
            data = data.after(entry);
        }
        return data;
    }
}
