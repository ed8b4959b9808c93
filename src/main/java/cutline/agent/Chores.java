package cutline.agent;

import com.google.common.collect.Comparators;
import cutline.backup.Reimage;
import cutline.backup.Ticks;
import cutline.base.Units;
import cutline.control.Board;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.StoreApproval;
import cutline.job.Site;
import cutline.restore.Restores;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The periodic work that needs no lease, because any number of agents may do it at once. */
final class Chores implements AutoCloseable {
    /** Enough that the chores which wait for a dead store leave threads for the heartbeat and the write block. */
    private static final int THREADS = 8;

    private static final Duration OFTEN = Duration.ofMillis(500);
    private static final Duration SOMETIMES = Duration.ofSeconds(5);
    private static final Duration RARELY = Duration.ofHours(1);

    private final Site site;
    private final Lapses lapses;
    private final Seats seats;
    private final StateFolder state;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            THREADS, Thread.ofPlatform().daemon().name("chore-", 0).factory());
    private @Nullable StoreAddress remembered;

    Chores(Site site, Lapses lapses, Seats seats, StateFolder state) {
        this.site = site;
        this.lapses = lapses;
        this.seats = seats;
        this.state = state;
    }

    void start(BoardReader reader, Enrolment enrolment, Readiness readiness, Heartbeat heartbeat) {
        Reimage reimage = new Reimage(site.group(), site.control(), site.clock());
        every(OFTEN, "send its heartbeat", () -> {
            if (!enrolment.isDisplaced()) {
                heartbeat.sendIfDue();
            }
        });
        every(OFTEN, "check itself", readiness::proveIfDue);
        every(OFTEN, "look up its shard", enrolment::checkIfDue);
        every(OFTEN, "use its state folder", this::rememberStore);
        every(SOMETIMES, "watch the running backup", new Lookout(site, reader, state)::look);
        every(SOMETIMES, "delete ended leases", this::deleteEndedLeases);
        every(SOMETIMES, "start a new image", () -> reimage(reimage));
        if (site.group().leads()) {
            Ticks ticks = new Ticks(site.control(), site.member().host());
            every(OFTEN, "start scheduled backups", () -> tick(ticks));
            Restores restores = new Restores(site.cluster(), site.archives(), site.clock());
            StoreApproval approval = site.cluster().storeApproval();
            every(SOMETIMES, "record which store is approved", () -> approval.beginWith(this::savedStore));
            every(SOMETIMES, "shorten the retention", this::shortenRetentionIfDue);
            every(SOMETIMES, "tidy up after a restore", restores::repair);
            every(SOMETIMES.multipliedBy(4), "forget pauses of TTL expiry", restores::tidyExpiryPauses);
            every(RARELY, "free what restores kept", restores::unpinEnded);
            every(RARELY, "forget old router proofs", site.cluster()::forgetOldProofs);
            every(RARELY, "forget old results", site.control().operations()::forgetOldResults);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void rememberStore() {
        site.board().get().store().filter(store -> !store.equals(remembered)).ifPresent(store -> {
            state.remember(site.group(), store);
            remembered = store;
        });
    }

    private Optional<StoreAddress> savedStore() {
        return site.control().settings().value(Rows.ONLY).map(Settings::store);
    }

    private void shortenRetentionIfDue() {
        Row<Settings> row = site.board().get().settings();
        if (row == null) {
            return;
        }
        Settings due = row.value().asOf(row.readAt());
        if (!due.equals(row.value())
                && site.control().settings().replace(row, due).isPresent()) {
            site.control()
                    .bulletin()
                    .post("settings", site.member().host(), "history is now kept for " + Units.span(due.retain()));
        }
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

    /** For one that has just been done. */
    void later(Duration period, String task, Runnable chore) {
        schedule(period, period, task, chore);
    }

    void often(String task, Runnable chore) {
        every(OFTEN, task, chore);
    }

    /** {@code task} completes the words "cannot ...". */
    private void every(Duration period, String task, Runnable chore) {
        schedule(Duration.ZERO, period, task, chore);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task catches its own errors.
    private void schedule(Duration delay, Duration period, String task, Runnable chore) {
        Runnable once = () -> {
            Duration next = lapses.attempt(task, chore) ? period : Comparators.min(period, SOMETIMES);
            schedule(next, period, task, chore);
        };
        timer.schedule(once, delay.toMillis(), TimeUnit.MILLISECONDS);
    }
}
