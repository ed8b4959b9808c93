package cutline.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.control.AgentInfo.FileAccess;
import cutline.control.Control;
import cutline.explain.WorkRecorder;
import cutline.filebuild.BuildNotice;
import cutline.filebuild.EarlyJvm;
import cutline.filebuild.peers.PeerPort;
import cutline.job.AgentContext;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.mongo.OtherMembers;
import cutline.restore.files.GroupDoorbell;
import cutline.restore.files.RestartLosses;
import cutline.restore.files.member.BuildCompany;
import cutline.restore.files.member.GroupKeyServer;
import cutline.restore.files.member.KeptBuild;
import cutline.restore.files.member.LocalMemberDisk;
import cutline.restore.files.member.MemberInspection;
import cutline.restore.files.member.MemberLoop;
import cutline.restore.files.member.MemberSetup;
import cutline.restore.files.member.MongoMemberServer;
import cutline.restore.files.member.Supervision;
import cutline.restore.plan.Request;
import cutline.work.Work;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the agent's {@link MemberLoop}. It starts from the state folder before the member has answered, because the member
 * may be unable to start until the loop has finished a swap.
 */
final class MemberLoopThread implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberLoopThread.class);
    private static final String NOT_ALLOWED = "its agent has neither --supervised nor --start-command";
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration TIME_TO_END = Duration.ofSeconds(5);

    private final Agent.Setup agent;
    private final Connector connector;
    private final Clock clock;
    private final StateFolder state;
    private final RecurringFailures lapses;
    private final EarlyJvm early = new EarlyJvm();
    private final WakeSignal news = new WakeSignal();
    private final Thread thread = Thread.ofPlatform().daemon().name("member").unstarted(this::run);
    private volatile @Nullable MemberSetup setup;
    private volatile @Nullable String obstacle;
    private volatile boolean encrypts;
    private volatile boolean restartResumesExpiry;
    private volatile @Nullable MemberLoop loop;
    private volatile MemberLoop.AgentView agentView = MemberLoop.AgentView.NOTHING;
    private volatile boolean closed;
    private @Nullable MemberSetup loopIsFor;
    private @Nullable GroupDoorbell doorbell;
    private WorkRecorder.@Nullable Site site;
    private WorkRecorder.@Nullable Part part;
    private Optional<String> expected = Optional.empty();
    private Duration pause = PAUSE;

    MemberLoopThread(Agent.Setup agent, Connector connector, Clock clock) {
        this.agent = agent;
        this.connector = connector;
        this.clock = clock;
        this.state = new StateFolder(agent.stateDir());
        this.lapses = new RecurringFailures(clock);
        this.obstacle = agent.supervision() instanceof Supervision.None ? NOT_ALLOWED : null;
    }

    void start() {
        lapses.attempt(
                "use its state folder",
                () -> setup = state.member(agent.address()).orElse(null));
        thread.start();
    }

    /** Looks at the running member afresh. */
    synchronized void inspect(AgentContext context) {
        if (agent.supervision() instanceof Supervision.None) {
            return;
        }
        try {
            MemberSetup found = MemberInspection.of(context.member(), context.place());
            if (!found.equals(setup)) {
                // No member is stopped unless the next agent could find it.
                state.remember(agent.address(), found);
                setup = found;
            }
            restartResumesExpiry = RestartLosses.resumesExpiry(context.member().server());
            obstacle = null;
            encrypts = false;
        } catch (Refused refusal) {
            encrypts = refusal.isOn(Refused.Ground.ENCRYPTED_FILES);
            obstacle = refusal.getMessage();
        }
    }

    void tell(MemberLoop.AgentView latest) {
        if (!latest.equals(agentView)) {
            agentView = latest;
            news.ring();
        }
    }

    FileAccess access() {
        MemberSetup known = setup;
        return known == null || obstacle != null
                ? new FileAccess(
                        obstacle == null ? "its agent has not yet found its data folder" : obstacle,
                        0,
                        null,
                        false,
                        null,
                        encrypts)
                : new FileAccess(
                        null,
                        new File(known.dataFolder()).getUsableSpace()
                                + KeptBuild.in(Path.of(known.dataFolder())).bytes(),
                        agent.sharing()
                                .portBeside(known.host())
                                .map(PeerPort::address)
                                .orElse(null),
                        restartResumesExpiry,
                        Budget.ofProcess().processors());
    }

    List<String> warnings() {
        return Stream.concat(trouble().map(what -> "reports that " + what + ".").stream(), lapses.lasting().stream())
                .toList();
    }

    /** Present while a restore keeps the member down, so that the agent can say so without it. */
    Optional<MemberSetup> troubledMember() {
        return trouble().map(_ -> setup);
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, TIME_TO_END);
    }

    private Optional<String> trouble() {
        return Optional.ofNullable(loop).flatMap(MemberLoop::trouble);
    }

    /** Only {@link #close} ends it: a restore would wait for a loop that had ended, and then go on without its member. */
    private void run() {
        while (!closed) {
            pause = PAUSE;
            lapses.attempt("see to its member's files", this::step);
            try {
                news.await(pause);
            } catch (CancellationException _) {
                if (!closed && Thread.interrupted()) {
                    LOG.warn("was interrupted while it saw to its member's files, and goes on");
                }
            }
        }
        Optional.ofNullable(loop).ifPresent(MemberLoop::close);
        Optional.ofNullable(doorbell).ifPresent(GroupDoorbell::close);
        early.close();
    }

    private void step() {
        MemberSetup known = setup;
        if (known == null) {
            return;
        }
        MemberLoop current = loop;
        if (current == null || !known.equals(loopIsFor)) {
            Optional.ofNullable(current).ifPresent(MemberLoop::close);
            current = newLoop(known);
            loop = current;
            loopIsFor = known;
        }
        Optional.ofNullable(doorbell)
                .ifPresent(agentView.restore().isPresent() ? GroupDoorbell::open : GroupDoorbell::close);
        MemberLoop.AgentView view = agentView;
        expectBuild(view.restore(), known);
        record(current.operation().or(view::restore));
        try (Work.Scope _ = Work.on(part == null ? null : part.strand())) {
            pause = current.step(view);
        }
    }

    /** Most config servers are no shard, and build nothing. */
    private void expectBuild(Optional<String> restore, MemberSetup known) {
        if (!restore.equals(expected)) {
            expected = restore;
            early.close();
            if (restore.isPresent() && obstacle == null && known.group().role() != Group.Role.CONFIG) {
                Control control = Objects.requireNonNull(doorbell).control();
                early.expect(() -> noticeOf(restore.get(), control, known));
            }
        }
    }

    private static Optional<BuildNotice> noticeOf(String restore, Control control, MemberSetup known) {
        boolean mayHavePeers = control.agents()
                .value(known.host())
                .filter(own -> own.peerAddress().isPresent())
                .map(own -> own.abilities().dataMembers())
                .filter(members -> members.size() > 1)
                .isPresent();
        return control.operations()
                .running()
                .filter(operation -> operation.id().equals(restore))
                .map(operation -> operation.requestAs(Request.class))
                .map(request -> new BuildNotice(
                        Objects.requireNonNullElseGet(
                                request.from(), () -> control.requireSettings().store()),
                        request.time(),
                        known.group().shard(),
                        request.scope().wholeButForExceptions(),
                        mayHavePeers));
    }

    /** The member's work counts for that restore from now on, or for none. */
    private void record(Optional<String> restore) {
        if (part != null && !restore.equals(Optional.of(part.operation()))) {
            part.end().run();
            part = null;
        }
        if (part == null && site != null && restore.isPresent()) {
            part = agent.recorder().asMember(site, restore.get());
        }
    }

    private MemberLoop newLoop(MemberSetup known) {
        Member member = new Member(connector, agent.address(), known.host());
        Member.Place place = known.place(member);
        Optional.ofNullable(doorbell).ifPresent(GroupDoorbell::close);
        doorbell = new GroupDoorbell(place, place.cluster().control(), clock, news::ring);
        site = new WorkRecorder.Site(
                known.host(), known.group(), place.cluster().control());
        return new MemberLoop(
                new MemberLoop.Context(
                        known.host(),
                        known.group(),
                        doorbell.control(),
                        new MongoMemberServer(member, place, agent.supervision(), () -> Optional.ofNullable(obstacle)),
                        new LocalMemberDisk(
                                known,
                                member.server(),
                                GroupKeyServer.of(
                                        member.server(), place::primary, OtherMembers.of(member, place), clock),
                                new BuildCompany(known, agent.sharing(), agent.version(), doorbell.control()),
                                early,
                                clock)),
                clock);
    }
}
