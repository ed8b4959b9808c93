package cutline.agent;

import com.mongodb.MongoException;
import cutline.agent.Duties.Duty;
import cutline.agent.Duties.Needs;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.control.AgentInfo;
import cutline.control.Board;
import cutline.control.Lease;
import cutline.control.Row;
import cutline.job.Hold;
import cutline.job.Job;
import cutline.job.Site;
import cutline.mongo.Doorbell;
import cutline.mongo.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An agent's coordination, light enough for a thousand to share a process. The board reader, doorbell, fitness probe,
 * seats, leases and renewals are the real ones. The jobs only report progress, the loop is a copy of {@link Posting}'s,
 * and of the chores there are only the two that reach the config group.
 */
final class StandInAgent implements AutoCloseable {
    private static final Duration IDLE_STEP = Duration.ofSeconds(1);
    private static final Duration CLAIMING_STEP = Duration.ofMillis(40);

    private final Clock clock = new SystemClock();
    private final Semaphore rings = new Semaphore(0);
    private final BoardReader reader;
    private final Site site;
    private final Fitness fitness;
    private final Seats seats;
    private final List<Thread> threads;
    private @Nullable Row<AgentInfo> lastBeat;

    StandInAgent(Member member, Member.Place place) {
        reader = new BoardReader(place.cluster().control(), place.group(), clock);
        site = new Site(
                member,
                place,
                _ -> {
                    throw new UnsupportedOperationException("a stand-in has no store");
                },
                reader::board,
                clock);
        fitness = new Fitness(member, clock);
        seats = new Seats(site, fitness, _ -> Optional.empty(), reader, rings::release);
        Doorbell doorbell = new Doorbell(place.cluster().config(), clock);
        threads = List.of(
                repeat(Duration.ZERO, this::step),
                repeat(Duration.ZERO, () -> doorbell.listen(rings::release)),
                repeat(AgentInfo.HEARTBEAT, this::heartbeat),
                repeat(AgentInfo.HEARTBEAT.multipliedBy(2), place.cluster()::shards));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        seats.fill(Map.of());
    }

    private void step() {
        boolean claiming = false;
        try {
            fitness.probe();
            reader.readIfDue();
            claiming = seats.fill(duties(reader.board()));
        } catch (MongoException e) {
            // As in the real loop, the next step tries again.
        }
        try {
            if (rings.tryAcquire((claiming ? CLAIMING_STEP : IDLE_STEP).toMillis(), TimeUnit.MILLISECONDS)) {
                rings.drainPermits();
                reader.markStale();
            }
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    private static Map<Duty, Supplier<Job>> duties(Board board) {
        Map<Duty, Supplier<Job>> duties = new HashMap<>();
        duties.put(new Duty(Lease.LOG, null, Needs.FIT_MEMBER), () -> StandInAgent::work);
        duties.put(new Duty(Lease.COMPACTION, null, Needs.NOTHING), () -> StandInAgent::work);
        if (board.operation() != null) {
            duties.put(new Duty(board.operation().id(), null, Needs.FIT_MEMBER), () -> StandInAgent::work);
        }
        return duties;
    }

    private static void work(Hold hold) {
        hold.activate();
        while (true) {
            hold.pause(IDLE_STEP);
        }
    }

    private void heartbeat() {
        String host = site.member().host();
        lastBeat = site.control()
                .agents()
                .put(host, new AgentInfo(host, site.group(), "SECONDARY", Duration.ZERO, "stand-in", null), lastBeat);
    }

    private Thread repeat(Duration pause, Runnable task) {
        Thread thread = Thread.ofVirtual().unstarted(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    task.run();
                } catch (MongoException e) {
                    // A chore is tried again at its next turn.
                }
                clock.sleep(pause);
            }
        });
        thread.setUncaughtExceptionHandler((_, e) -> {
            if (!(e instanceof CancellationException)) {
                Thread.currentThread().getThreadGroup().uncaughtException(Thread.currentThread(), e);
            }
        });
        thread.start();
        return thread;
    }
}
