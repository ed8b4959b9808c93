package cutline.agent;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.agent.RequiredJobs.Duty;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.control.AgentFault;
import cutline.control.ControlSnapshot;
import cutline.control.Operation;
import cutline.explain.Explanations;
import cutline.explain.WorkRecorder;
import cutline.job.AgentContext;
import cutline.job.Job;
import cutline.job.JobAttempt;
import cutline.job.RunningAttempt;
import cutline.job.StartedAttempt;
import cutline.mongo.CommandListener;
import cutline.mongo.Member;
import cutline.mongo.MemberStatus;
import cutline.restore.files.member.MemberLoop;
import cutline.store.StoreAddress;
import cutline.work.Work;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's service to one group. It lasts until its member turns out to belong to another, or to be split off. */
final class GroupService implements AgentLoop.Surroundings, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupService.class);
    private static final Duration INSPECT_EVERY = Duration.ofSeconds(30);
    private static final String INSPECT = "look at its member's data folder";

    private final WakeSignal wakeSignal = new WakeSignal();
    private final AgentLoop loop;
    private final RequiredJobs requiredJobs;
    private final ControlReader reader;
    private final Admission admission;
    private final AgentContext context;
    private final Fitness fitness;
    private final JobScheduler jobScheduler;
    private final ShardMembership shardMembership;
    private final Readiness readiness;
    private final RecurringFailures lapses;
    private final Heartbeat heartbeat;
    private final PeriodicTasks periodicTasks;
    private final MemberLoopThread files;
    private final SplitWatch split;
    private final WorkRecorder recorder;
    private final Thread commandListener;
    private boolean identityInDoubt;
    private boolean seesOtherStore;
    private volatile boolean inspected;

    GroupService(
            Member member,
            Member.Place place,
            Function<StoreAddress, Archive> archives,
            Agent.Setup setup,
            MemberLoopThread files,
            SplitWatch split,
            Clock clock) {
        this.files = files;
        this.split = split;
        this.recorder = setup.recorder();
        this.fitness = new Fitness(member, clock);
        this.loop = new AgentLoop(
                new AgentLoop.Claimant(place.cluster().control(), place.group(), member.host(), clock), fitness, this);
        this.reader = loop.reader();
        this.admission = new Admission(member, place, archives, split, new StateFolder(setup.stateDir()), clock);
        this.context = new AgentContext(member, place, admission::archive, reader::controlSnapshot, clock);
        this.readiness = new Readiness(context, admission, setup::logIn, wakeSignal::ring);
        this.lapses = new RecurringFailures(clock);
        lapses.onRefusedLogin(readiness::doubt);
        this.heartbeat = new Heartbeat(context, fitness, readiness, lapses, files, setup.version());
        this.jobScheduler = loop.jobScheduler();
        this.shardMembership = new ShardMembership(context, wakeSignal::ring);
        this.requiredJobs = new RequiredJobs(context, shardMembership, split::requireWhole);
        this.periodicTasks =
                new PeriodicTasks(context, lapses, jobScheduler, new StateFolder(setup.stateDir()), setup.sharing());
        this.commandListener = Thread.ofPlatform().daemon().name("doorbell").unstarted(this::listen);
    }

    void serve() {
        fitness.probe();
        lapses.attempt(INSPECT, this::inspectMember);
        periodicTasks.start(reader, shardMembership, readiness, heartbeat);
        periodicTasks.later(INSPECT_EVERY, INSPECT, this::inspectMember);
        periodicTasks.often("tell whose history the store holds", this::reviewStore);
        commandListener.start();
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
        if (cameBack || fitness.status().isEmpty()) {
            readiness.doubt(); // The login may be at fault, or the release may be another.
        }
        return !isSplitOff() && !(identityInDoubt && fitness.problem().isEmpty() && hasMoved());
    }

    @Override
    public Optional<Map<Duty, Supplier<Job>>> requiredJobs(ControlSnapshot controlSnapshot) {
        files.tell(new MemberLoop.AgentView(
                RequiredJobs.restoreByFiles(controlSnapshot).filter(_ -> !shardMembership.isDisplaced()),
                fitness.status().isPresent(),
                controlSnapshot.hasLateMembers()));
        if (!shardMembership.isKnown()) {
            return Optional.empty();
        }
        return Optional.of(
                shardMembership.isDisplaced()
                        ? Map.of()
                        : Maps.transformEntries(
                                admission.admit(requiredJobs.on(controlSnapshot), controlSnapshot),
                                (duty, job) -> () -> readiness.blamingItself(duty, job.get())));
    }

    @Override
    public Optional<AgentFault> obstacleTo(Duty duty) {
        return readiness.obstacleTo(duty);
    }

    @Override
    public StartedAttempt start(JobAttempt attempt) {
        Operation operation = reader.controlSnapshot().operation();
        if (operation == null
                || !Explanations.isRecorded(operation.kind())
                || !operation.id().equals(attempt.heldLease().lease().job())) {
            return RunningAttempt.start(attempt, context.clock(), this::attemptEnded);
        }
        WorkRecorder.Part part = recorder.asHolder(
                new WorkRecorder.Site(context.member().host(), context.group(), context.control()), operation.id());
        try (Work.Scope _ = Work.on(part.strand())) {
            return RunningAttempt.start(attempt, context.clock(), () -> {
                part.end().run();
                attemptEnded();
            });
        }
    }

    @Override
    public void attempt(Runnable step) {
        lapses.attempt("take work", step);
        Operation operation = reader.controlSnapshot().operation();
        lapses.attempt("take part", () -> Optional.ofNullable(operation).ifPresent(RequiredJobs::requireUnderstood));
    }

    @Override
    public boolean awaitRing(Duration longest) {
        return wakeSignal.await(longest);
    }

    AgentState state() {
        ControlSnapshot controlSnapshot = reader.controlSnapshot();
        return new AgentState(
                context,
                fitness.status().orElse(null),
                heartbeat.abilities(),
                reader.isInContact(),
                controlSnapshot,
                jobScheduler.leases());
    }

    @Override
    public void close() {
        files.tell(MemberLoop.AgentView.NOTHING);
        commandListener.interrupt();
        periodicTasks.close();
        // The interrupt that stops the agent would cut the hand-over short too.
        boolean interrupted = Thread.interrupted();
        try {
            jobScheduler.handOver("the agent is stopping");
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void inspectMember() {
        if (fitness.status().filter(MemberStatus::isReadable).isPresent()) {
            files.inspect(context);
            inspected = true;
        }
    }

    private void reviewStore() {
        // The driver may have followed a split-off member, whose hosts must not be recorded as the store's owner.
        if (!isSplitOff() && admission.review(reader.controlSnapshot())) {
            readiness.doubt();
            wakeSignal.ring();
        }
        Optional<String> otherStore = reader.controlSnapshot()
                .store()
                .map(admission::witness)
                .flatMap(StoreWitness::fault)
                .map(AgentFault::text);
        // Only once, as the agent may still take part in a restore from another store.
        otherStore.filter(_ -> !seesOtherStore).ifPresent(jobScheduler::handOver);
        seesOtherStore = otherStore.isPresent();
    }

    /** What ended the attempt may be a fault of this agent's own. */
    private void attemptEnded() {
        readiness.doubt();
        wakeSignal.ring();
    }

    private boolean isSplitOff() {
        try {
            return (fitness.status().isPresent() ? split.look() : split.found()).isPresent();
        } catch (MongoException memberIsAway) {
            return split.found().isPresent();
        }
    }

    private boolean hasMoved() {
        boolean same = context.member()
                .locate()
                .filter(now -> now.group().equals(context.group()))
                .isPresent();
        identityInDoubt = false;
        return !same;
    }

    private void listen() {
        try {
            new CommandListener(context.cluster().config(), context.clock()).listen(context.group(), wakeSignal::ring);
        } catch (IllegalStateException e) {
            LOG.debug("stopped listening", e);
        }
    }
}
