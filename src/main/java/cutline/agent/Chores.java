package cutline.agent;

import cutline.backup.Reimage;
import cutline.backup.Ticks;
import cutline.control.AgentInfo;
import cutline.control.Board;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.job.Site;
import cutline.mongo.MemberStatus;
import cutline.restore.Restores;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic work that needs no lease, because any number of agents may do it at once. */
final class Chores implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
    private static final int THREADS = 4;
    private static final Duration OFTEN = Duration.ofMillis(500);
    private static final Duration SOMETIMES = Duration.ofSeconds(5);
    private static final Duration RARELY = Duration.ofHours(1);

    private final Site site;
    private final Fitness fitness;
    private final Seats seats;
    private final StateFolder state;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("chore-", 0).factory());
    private @Nullable StoreAddress remembered;
    private @Nullable Row<AgentInfo> lastBeat;

    Chores(Site site, Fitness fitness, Seats seats, StateFolder state) {
        this.site = site;
        this.fitness = fitness;
        this.seats = seats;
        this.state = state;
    }

    void start(BoardReader reader, Enrolment enrolment, String version) {
        Reimage reimage = new Reimage(site.group(), site.control(), site.clock());
        every(AgentInfo.HEARTBEAT, () -> heartbeat(version));
        every(OFTEN, enrolment::checkIfDue);
        every(OFTEN, this::meetStore);
        every(SOMETIMES, new Lookout(site, reader, state)::look);
        every(SOMETIMES, this::deleteEndedLeases);
        every(SOMETIMES, () -> reimage(reimage));
        if (site.group().leads()) {
            Ticks ticks = new Ticks(site.control(), site.member().host());
            every(OFTEN, () -> tick(ticks));
            Restores restores = new Restores(site.cluster(), site.archives(), site.clock());
            every(SOMETIMES, restores::repair);
            every(RARELY, restores::unpinEnded);
            every(RARELY, site.control().operations()::forgetOldResults);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void heartbeat(String version) {
        Optional<MemberStatus> status = fitness.status();
        String host = site.member().host();
        lastBeat = site.control()
                .agents()
                .put(
                        host,
                        new AgentInfo(
                                host,
                                site.group(),
                                status.map(MemberStatus::state).orElse("UNREACHABLE"),
                                status.map(MemberStatus::lag).orElse(Duration.ZERO),
                                version),
                        lastBeat);
    }

    /** The first request through the SDK takes a second, which the first job should not have to wait for. */
    private void meetStore() {
        site.board().get().store().filter(store -> !store.equals(remembered)).ifPresent(store -> {
            state.remember(store);
            remembered = store;
            site.archive(store).ledger().read();
        });
    }

    private void tick(Ticks ticks) {
        Board board = site.board().get();
        board.store().ifPresent(store -> ticks.startIfDue(board, site.archive(store)));
    }

    private void reimage(Reimage reimage) {
        Board board = site.board().get();
        if (board.operation() == null && seats.holds(Lease.LOG)) {
            board.store().map(site::archive).ifPresent(reimage::startIfNeeded);
        }
    }

    private void deleteEndedLeases() {
        Board board = site.board().get();
        String running = board.operation() == null ? "" : board.operation().id();
        board.leases().stream()
                .filter(row -> !row.value().isStanding() && !row.value().job().equals(running))
                .filter(row -> row.age().compareTo(SOMETIMES) > 0)
                .forEach(site.control().leases()::delete);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task catches its own errors.
    private void every(Duration period, Runnable chore) {
        timer.scheduleWithFixedDelay(
                () -> {
                    try {
                        chore.run();
                    } catch (RuntimeException e) {
                        LOG.debug("a chore will be tried again", e);
                    }
                },
                0,
                period.toMillis(),
                TimeUnit.MILLISECONDS);
    }
}
