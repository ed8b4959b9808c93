package cutline.agent;

import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.control.Board;
import cutline.control.Operation;
import cutline.job.Site;
import cutline.mongo.Doorbell;
import cutline.mongo.Member;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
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
    private final Admission admission;
    private final Site site;
    private final Fitness fitness;
    private final Seats seats;
    private final Enrolment enrolment;
    private final Readiness readiness;
    private final Lapses lapses;
    private final Heartbeat heartbeat;
    private final Chores chores;
    private final Thread doorbell;
    private boolean identityInDoubt;
    private boolean moved;
    private boolean claiming;

    Posting(
            Member member,
            Member.Place place,
            Function<StoreAddress, Archive> archives,
            Agent.Setup setup,
            Clock clock) {
        this.reader = new BoardReader(place.cluster().control(), place.group(), clock);
        this.admission = new Admission(member, place, archives, clock);
        this.site = new Site(member, place, admission::archive, reader::board, clock);
        this.fitness = new Fitness(member, clock);
        this.readiness = new Readiness(site, admission, setup::logIn, rings::release);
        this.lapses = new Lapses(clock);
        this.heartbeat = new Heartbeat(site, fitness, readiness, lapses, setup.version());
        this.seats = new Seats(site, fitness, readiness::obstacleTo, reader, this::turnEnded);
        this.enrolment = new Enrolment(site, rings::release);
        this.chores = new Chores(
                site,
                lapses,
                seats,
                new StateFolder(setup.stateDir(), place.group().id()));
        this.doorbell = Thread.ofPlatform().daemon().name("doorbell").unstarted(this::listen);
    }

    void serve() throws InterruptedException {
        fitness.probe();
        chores.start(reader, enrolment, readiness, heartbeat);
        chores.often("tell whose history the store holds", this::reviewStore);
        doorbell.start();
        Duties duties = new Duties(site, enrolment);
        while (true) {
            claiming = false;
            lapses.attempt("take work", () -> step(duties));
            if (moved) {
                return;
            }
            Operation operation = reader.board().operation();
            lapses.attempt("take part", () -> Optional.ofNullable(operation).ifPresent(Duties::requireUnderstood));
            if (rings.tryAcquire((claiming ? CLAIMING_STEP : IDLE_STEP).toMillis(), TimeUnit.MILLISECONDS)) {
                rings.drainPermits();
                reader.markStale();
            }
        }
    }

    private void step(Duties duties) {
        identityInDoubt |= fitness.probe();
        if (fitness.status().isEmpty()) {
            readiness.doubt(); // The login may be at fault.
        }
        moved = identityInDoubt && fitness.problem().isEmpty() && hasMoved();
        if (!moved) {
            reader.readIfDue();
            Board board = reader.board();
            claiming = enrolment.isKnown()
                    && seats.fill(enrolment.isDisplaced() ? Map.of() : admission.admit(duties.on(board), board));
        }
    }

    AgentState state() {
        Board board = reader.board();
        return new AgentState(
                site,
                fitness.status().orElse(null),
                heartbeat.abilities(),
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

    private void reviewStore() {
        if (admission.review(reader.board())) {
            readiness.doubt();
            rings.release();
        }
    }

    /** What ended the turn may be a fault of this agent's own. */
    private void turnEnded() {
        readiness.doubt();
        rings.release();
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
