package cutline.agent;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.control.Board;
import cutline.job.Site;
import cutline.mongo.Doorbell;
import cutline.mongo.Member;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's service to one group. It lasts until its member turns out to belong to another. */
final class Posting implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Posting.class);
    private static final Duration IDLE_STEP = Duration.ofSeconds(1);
    private static final Duration CLAIMING_STEP = Duration.ofMillis(40);

    private final Semaphore rings = new Semaphore(0);
    private final BoardReader reader;
    private final Site site;
    private final Fitness fitness;
    private final Seats seats;
    private final Enrolment enrolment;
    private final Chores chores;
    private final Thread doorbell;
    private boolean identityInDoubt;

    Posting(Member member, Member.Place place, Function<StoreAddress, Archive> archives, Path stateDir, Clock clock) {
        this.reader = new BoardReader(place.cluster().control(), place.group(), clock);
        this.site = new Site(member, place, archives, reader::board, clock);
        this.fitness = new Fitness(member, clock);
        this.seats = new Seats(site, fitness, reader, rings::release);
        this.enrolment = new Enrolment(site, rings::release);
        this.chores = new Chores(
                site, fitness, seats, new StateFolder(stateDir, place.group().id()));
        this.doorbell = Thread.ofPlatform().daemon().name("doorbell").unstarted(this::listen);
    }

    void serve(String version) throws InterruptedException {
        fitness.probe();
        chores.start(reader, enrolment, version);
        doorbell.start();
        Duties duties = new Duties(site, enrolment);
        while (true) {
            boolean claiming = false;
            try {
                identityInDoubt |= fitness.probe();
                if (identityInDoubt && fitness.problem().isEmpty() && hasMoved()) {
                    return;
                }
                reader.readIfDue();
                claiming = enrolment.isKnown() && seats.fill(duties.on(reader.board()));
            } catch (MongoException e) {
                LOG.debug("the agent's step will be tried again", e);
            }
            if (rings.tryAcquire((claiming ? CLAIMING_STEP : IDLE_STEP).toMillis(), TimeUnit.MILLISECONDS)) {
                rings.drainPermits();
                reader.markStale();
            }
        }
    }

    AgentState state() {
        Board board = reader.board();
        return new AgentState(
                site,
                fitness.status().orElse(null),
                fitness.problem().orElse(null),
                reader.isInContact(),
                board,
                seats.leases());
    }

    @Override
    public void close() {
        doorbell.interrupt();
        chores.close();
        seats.handOver("the agent is stopping");
    }

    private boolean hasMoved() {
        boolean same = site.member()
                .locate()
                .filter(now -> now.group().equals(site.group()))
                .isPresent();
        identityInDoubt = false;
        return !same;
    }

    private void listen() {
        try {
            new Doorbell(site.cluster().config(), site.clock()).listen(rings::release);
        } catch (IllegalStateException e) {
            LOG.debug("stopped listening", e);
        }
    }
}
