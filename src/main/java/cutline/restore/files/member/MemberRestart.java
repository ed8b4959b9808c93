package cutline.restore.files.member;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.filebuild.BuiltFiles;
import cutline.mongo.OplogSize;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.member.MemberDisk.Locked;
import cutline.restore.files.member.MemberDisk.Stops;
import cutline.wiredtiger.swap.OplogTail;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a member, swaps in whatever files it has been given, and has it started again. It needs no control row, as the
 * member may be what the config group is waiting for. The stop is noted on disk first, so another agent goes on from there.
 *
 * <pre>
 * RUNNING  -> STOPPING  {@link #stop}, or an earlier agent's note is found
 * RUNNING  -> STARTING  a swap was found begun, or a crashed member was recovered
 * STOPPING -> STARTING  the lock was won, and the swap tried
 * STOPPING -> WATCHING  the server refused or goes on answering, or another was started before the lock was won
 * STARTING -> RUNNING   the server answers, or every start has failed
 * STARTING -> WATCHING  it answers, but the request to stop has not ended
 * WATCHING -> STARTING  it has stopped after all
 * WATCHING -> STOPPING  {@link #stop}
 * WATCHING -> RUNNING   it has answered for so long that no request to stop can still be on its way, or none can reach it
 * </pre>
 */
final class MemberRestart {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRestart.class);
    private static final Duration LOCK_WAIT = Duration.ofMillis(250);
    private static final Duration LOCK_WAITS_IN_A_STEP = Duration.ofSeconds(5);
    private static final Duration IGNORED_AFTER = Duration.ofSeconds(30);
    private static final Duration START_AGAIN_AFTER = Duration.ofSeconds(5);
    private static final Duration PAUSE_AFTER_MISS = Duration.ofSeconds(2);
    private static final int MARGINS_IN_THE_OPLOG = 10;
    private static final int MOST_STARTS = 5;
    private static final int MOST_STOPS = 8;
    private static final int MOST_AGENTS = 3;

    private enum Phase {
        RUNNING,
        STOPPING,
        STARTING,
        WATCHING
    }

    private final MemberServer server;
    private final MemberDisk disk;
    private final Clock clock;
    private Consumer<Locked> whileStopped = this::adopt;
    private Phase phase = Phase.RUNNING;
    private Duration phaseBegan = Duration.ZERO;
    private @Nullable Future<Optional<String>> shutdown;
    private Duration answeredFor = Duration.ZERO;
    private Duration lastAsked = Duration.ZERO;
    private int starts;
    private String stoppedFor = "";
    private String lastMiss = "";
    private boolean serverHasFolder;
    private long steps;
    private volatile boolean abandoned;

    MemberRestart(MemberServer server, MemberDisk disk, Clock clock) {
        this.server = server;
        this.disk = disk;
        this.clock = clock;
    }

    boolean isUnderWay() {
        return phase == Phase.STOPPING || phase == Phase.STARTING;
    }

    boolean isStopping() {
        return phase == Phase.STOPPING;
    }

    /** What a server that still has the data folder is taking its time over. Empty if none is known to be alive. */
    Optional<String> slowServer() {
        if (!serverHasFolder || phase == Phase.RUNNING) {
            return Optional.empty();
        }
        boolean isNew = phase == Phase.STARTING
                || (phase == Phase.WATCHING && !disk.run().equals(disk.stoppedRun()));
        return Optional.of(
                isNew ? "mongod has been started, and does not answer yet" : "mongod is still shutting down");
    }

    /** Grows when the member is asked to stop, has stopped, and is back. */
    long steps() {
        return steps;
    }

    /** Whether the member was stopped, and no start has brought it back. */
    boolean isAbandoned() {
        return abandoned;
    }

    /** Why the last stop for {@code operation} did not get its files in; empty if there was none. */
    String lastMiss(String operation) {
        return operation.equals(stoppedFor) ? lastMiss : "";
    }

    boolean hasGivenUp(String operation) {
        return disk.stops(operation).count() >= MOST_STOPS && !isUnderWay();
    }

    /** For a member that still lacks its files. One agent after another has asked it to stop, and has not lived to swap them in. */
    boolean endsWithItsMember(String operation) {
        return !operation.equals(stoppedFor) && disk.stops(operation).agents() >= MOST_AGENTS && !isUnderWay();
    }

    /** Whether {@link #stop} may be called. One that did not help is repeated a few times, after a pause. */
    boolean mayStop(String operation) {
        boolean rested = clock.since(phaseBegan).compareTo(PAUSE_AFTER_MISS) >= 0;
        return !isUnderWay() && disk.stops(operation).count() < MOST_STOPS && (!operation.equals(stoppedFor) || rested);
    }

    void stop(String operation, boolean handOver) {
        Stops before = disk.stops(operation);
        disk.noteStops(
                operation, new Stops(before.count() + 1, before.agents() + (operation.equals(stoppedFor) ? 0 : 1)));
        stoppedFor = operation;
        lastMiss = "";
        LOG.info("stopping its member for the files of restore {}", operation);
        stopFor(this::adopt, handOver, Optional::empty);
    }

    /** Stops the member for other {@code work} than a swap. An agent that takes over only starts it again. */
    void stopFor(Consumer<Locked> work, boolean handOver, Supplier<Optional<String>> lastObjection) {
        whileStopped = work;
        disk.noteStop(disk.run().orElse(""));
        enter(Phase.STOPPING);
        withdrawRequest();
        shutdown = server.shutDown(handOver, lastObjection);
        advance();
    }

    void advance() {
        if (disk.isBarred()) {
            finishBegun();
        }
        Optional<String> stopped = disk.stoppedRun();
        if (stopped.isEmpty()) {
            letGo();
            return;
        }
        switch (phase) {
            case RUNNING, STOPPING -> awaitStop(stopped.get());
            case STARTING -> awaitStart();
            case WATCHING -> watch(stopped.get());
        }
    }

    /** Swaps in the files of each restore that the folder is ready for. False if there was none. */
    boolean adopt(Locked folder) {
        boolean adopted = false;
        for (String operation : disk.restores()) {
            Optional<FileSwapPlan> plan = disk.plan(operation);
            Optional<BuiltFiles> built = disk.built(operation);
            if (plan.isPresent() && built.isPresent()) {
                adopted |= adopt(folder, plan.get(), built.get());
            }
        }
        return adopted;
    }

    /** For a member whose stop has been noted, once the lock is released. */
    void start() {
        enter(Phase.STARTING);
        starts = 0;
        startAgain();
    }

    void noteAnswer() {
        abandoned = false;
    }

    private boolean adopt(Locked folder, FileSwapPlan plan, BuiltFiles built) {
        try {
            new FileSwapChecks(plan, built).whyNotSwap(folder).ifPresent(why -> {
                throw new Refused(why);
            });
            folder.swap(plan, built, tailAfter(folder.checkpointTime()));
        } catch (Refused refusal) {
            miss("its data folder was left as it was: " + refusal.getMessage());
            return false;
        }
        LOG.info("swapped in the files of restore {}", plan.operation());
        disk.discardBuild(plan.operation());
        return true;
    }

    /**
     * From MongoDB 8.0 on, a member that the arm has stopped has fetched far beyond it. To replay that at its start would leave
     * its counts wrong, and could take it to the next restore's arm. But it has also acknowledged those writes.
     */
    OplogTail tailAfter(ClusterTime time) {
        boolean crashed = disk.run().isPresent();
        if (!crashed || !server.commitWrite()) {
            return OplogTail.KEEP;
        }
        return canFetchAgain(time) ? OplogTail.FETCH_AGAIN : OplogTail.KEEP;
    }

    /** Whether its group's oplog reaches back to {@code time}, with some room. */
    boolean canFetchAgain(ClusterTime time) {
        OplogSize oplog = server.oplog();
        return oplog.oldest().isBefore(time)
                && oplog.headroom(time).compareTo(oplog.window().dividedBy(MARGINS_IN_THE_OPLOG)) > 0;
    }

    /** Whoever took the note away with the folder has taken charge of the member, unless our request has stopped their server or may yet. */
    private void letGo() {
        Optional<String> run = disk.run();
        if (shutdown != null && (shutdown.isDone() ? run.isEmpty() : run.isPresent())) {
            disk.createSideFolder();
            disk.noteStop(run.orElse(""));
            enter(Phase.WATCHING);
        } else {
            enter(Phase.RUNNING);
        }
    }

    private void finishBegun() {
        Optional<Locked> locked = disk.lock(LOCK_WAITS_IN_A_STEP);
        if (locked.isPresent()) {
            try (Locked folder = locked.get()) {
                folder.finishBegun();
            }
            LOG.info("finished a swap that had been interrupted");
            start();
        }
    }

    private void awaitStop(String stoppedRun) {
        enter(Phase.STOPPING);
        Duration began = clock.uptime();
        while (clock.since(began).compareTo(LOCK_WAITS_IN_A_STEP) < 0) {
            if (shutdown != null && shutdown.isDone() && shutdown.resultNow().isPresent()) {
                miss("it refused to stop: " + shutdown.resultNow().get());
                enter(Phase.WATCHING);
                return;
            }
            if (disk.run().filter(run -> !run.equals(stoppedRun)).isPresent()) {
                lastMiss = "it was started again before its agent could lock its data folder";
                enter(Phase.WATCHING);
                return;
            }
            Optional<Locked> locked = tryLock();
            if (locked.isPresent()) {
                swap(locked.get());
                return;
            }
        }
        if (keepsAnswering()) {
            miss("it did not stop when asked");
            enter(Phase.WATCHING);
        }
    }

    private void swap(Locked locked) {
        try (locked) {
            locked.finishBegun();
            whileStopped.accept(locked);
        } finally {
            start();
        }
    }

    private void watch(String stoppedRun) {
        if (keepsAnswering() || isBeyondReach(stoppedRun)) {
            end();
        } else if (answeredFor.isZero()) {
            tryLock().ifPresent(this::swap);
        }
    }

    /** An earlier agent's request died with the run that it was sent to, so a stop of any later run is somebody else's. */
    private boolean isBeyondReach(String stoppedRun) {
        return shutdown == null
                && disk.run().filter(run -> !run.equals(stoppedRun)).isPresent()
                && server.condition().isPresent();
    }

    /** A frozen server still stops when it wakes, and a frozen agent has seen nothing, so only what was observed counts. */
    private boolean keepsAnswering() {
        Duration observed = Comparators.min(clock.since(lastAsked), LOCK_WAITS_IN_A_STEP);
        lastAsked = clock.uptime();
        answeredFor = server.condition().isPresent() ? answeredFor.plus(observed) : Duration.ZERO;
        return answeredFor.compareTo(IGNORED_AFTER) >= 0;
    }

    private void awaitStart() {
        // A request that found the old server gone may reach the new one.
        boolean requestEnded = shutdown == null || shutdown.isDone();
        if (server.condition().isPresent()) {
            if (requestEnded) {
                end();
            } else {
                enter(Phase.WATCHING);
            }
        } else if (clock.since(phaseBegan).compareTo(START_AGAIN_AFTER.multipliedBy(1L << starts)) >= 0) {
            Optional<Locked> unused = tryLock();
            unused.ifPresent(Locked::close);
            if (unused.isEmpty()) {
                phaseBegan = clock.uptime();
            } else if (starts < MOST_STARTS) {
                startAgain();
            } else {
                abandoned = true;
                end();
            }
        }
    }

    private Optional<Locked> tryLock() {
        Optional<Locked> locked = disk.lock(LOCK_WAIT);
        serverHasFolder = locked.isEmpty();
        return locked;
    }

    private void startAgain() {
        starts++;
        phaseBegan = clock.uptime();
        server.start();
    }

    private void miss(String why) {
        LOG.warn("its member did not take the files; {}", why);
        lastMiss = why;
    }

    private void end() {
        disk.forgetStop();
        disk.tidy();
        enter(Phase.RUNNING);
    }

    private void withdrawRequest() {
        if (shutdown != null) {
            shutdown.cancel(false);
            shutdown = null;
        }
    }

    private void enter(Phase next) {
        if (next == Phase.RUNNING) {
            withdrawRequest();
            whileStopped = this::adopt;
        }
        if (next != phase) {
            phase = next;
            steps++;
            phaseBegan = clock.uptime();
            answeredFor = Duration.ZERO;
        }
    }
}
