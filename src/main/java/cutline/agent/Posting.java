package cutline.agent;

import cutline.agent.Duties.Duty;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.control.Board;
import cutline.control.Operation;
import cutline.job.Job;
import cutline.job.RunningTurn;
import cutline.job.Site;
import cutline.job.StartedTurn;
import cutline.job.Turn;
import cutline.mongo.Doorbell;
import cutline.mongo.Member;
import cutline.mongo.MemberStatus;
import cutline.restore.files.member.MemberDuty;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's service to one group. It lasts until its member turns out to belong to another. */
final class Posting implements AgentLoop.Surroundings, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Posting.class);
    private static final Duration INSPECT_EVERY = Duration.ofSeconds(30);
    private static final String INSPECT = "look at its member's data folder";

    private final Rings rings = new Rings();
    private final AgentLoop loop;
    private final Duties duties;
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
    private final MemberDutyThread files;
    private final Thread doorbell;
    private boolean identityInDoubt;
    private volatile boolean inspected;

    Posting(
            Member member,
            Member.Place place,
            Function<StoreAddress, Archive> archives,
            Agent.Setup setup,
            MemberDutyThread files,
            Clock clock) {
        this.files = files;
        this.fitness = new Fitness(member, clock);
        this.loop = new AgentLoop(
                new AgentLoop.Claimant(place.cluster().control(), place.group(), member.host(), clock), fitness, this);
        this.reader = loop.reader();
        this.admission = new Admission(member, place, archives, clock);
        this.site = new Site(member, place, admission::archive, reader::board, clock);
        this.readiness = new Readiness(site, admission, setup::logIn, rings::ring);
        this.lapses = new Lapses(clock);
        this.heartbeat = new Heartbeat(site, fitness, readiness, lapses, files, setup.version());
        this.seats = loop.seats();
        this.enrolment = new Enrolment(site, rings::ring);
        this.duties = new Duties(site, enrolment);
        this.chores = new Chores(site, lapses, seats, new StateFolder(setup.stateDir()));
        this.doorbell = Thread.ofPlatform().daemon().name("doorbell").unstarted(this::listen);
    }

    void serve() {
        fitness.probe();
        lapses.attempt(INSPECT, this::inspectMember);
        chores.start(reader, enrolment, readiness, heartbeat);
        chores.later(INSPECT_EVERY, INSPECT, this::inspectMember);
        chores.often("tell whose history the store holds", this::reviewStore);
        doorbell.start();
        loop.run();
    }

    @Override
    public boolean probeMember() {
        boolean cameBack = fitness.probe();
        identityInDoubt |= cameBack;
        inspected &= !cameBack;
        if (!inspected) {
            lapses.attempt(INSPECT, this::inspectMember);
        }
        if (fitness.status().isEmpty()) {
            readiness.doubt(); // The login may be at fault.
        }
        return !(identityInDoubt && fitness.problem().isEmpty() && hasMoved());
    }

    @Override
    public Optional<Map<Duty, Supplier<Job>>> duties(Board board) {
        files.tell(new MemberDuty.Sighting(
                Duties.restoreByFiles(board).filter(_ -> !enrolment.isDisplaced()),
                fitness.status().isPresent()));
        if (!enrolment.isKnown()) {
            return Optional.empty();
        }
        return Optional.of(enrolment.isDisplaced() ? Map.of() : admission.admit(duties.on(board), board));
    }

    @Override
    public Optional<String> obstacleTo(Duty duty) {
        return readiness.obstacleTo(duty);
    }

    @Override
    public StartedTurn start(Turn turn) {
        return RunningTurn.start(turn, site.clock(), this::turnEnded);
    }

    @Override
    public void attempt(Runnable step) {
        lapses.attempt("take work", step);
        Operation operation = reader.board().operation();
        lapses.attempt("take part", () -> Optional.ofNullable(operation).ifPresent(Duties::requireUnderstood));
    }

    @Override
    public boolean awaitRing(Duration longest) {
        return rings.await(longest);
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
        files.tell(MemberDuty.Sighting.NOTHING);
        doorbell.interrupt();
        chores.close();
        // The interrupt that stops the agent would cut the hand-over short too.
        boolean interrupted = Thread.interrupted();
        try {
            seats.handOver("the agent is stopping");
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void inspectMember() {
        if (fitness.status().filter(MemberStatus::isReadable).isPresent()) {
            files.inspect(site);
            inspected = true;
        }
    }

    private void reviewStore() {
        if (admission.review(reader.board())) {
            readiness.doubt();
            rings.ring();
        }
    }

    /** What ended the turn may be a fault of this agent's own. */
    private void turnEnded() {
        readiness.doubt();
        rings.ring();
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
            new Doorbell(site.cluster().config(), site.clock()).listen(rings::ring);
        } catch (IllegalStateException e) {
            LOG.debug("stopped listening", e);
        }
    }
}
