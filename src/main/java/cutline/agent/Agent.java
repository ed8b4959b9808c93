package cutline.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.TemporaryFolder;
import cutline.control.AgentInfo;
import cutline.control.Row;
import cutline.explain.WorkRecorder;
import cutline.job.Faults;
import cutline.mongo.Connector;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Member;
import cutline.mongo.Server;
import cutline.restore.files.member.ShareAt;
import cutline.restore.files.member.Supervision;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One agent, beside one member. It waits for its member, and for {@code init}, for as long as they take. */
public final class Agent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
    private static final Duration RETRY = Duration.ofMillis(500);
    private static final Duration TIME_TO_HAND_OVER = Duration.ofSeconds(8);

    /** What the agent was started with. */
    record Setup(
            ConnectionString node,
            LoginWatch login,
            Path stateDir,
            String version,
            Supervision supervision,
            ShareAt sharing,
            WorkRecorder recorder) {
        String address() {
            return node.getHosts().getFirst();
        }

        void logIn() {
            login.prove(login.get());
        }
    }

    private final Setup setup;
    private final Clock clock = new SystemClock();
    private final Map<Object, Archive> archives = new ConcurrentHashMap<>();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile @Nullable Thread thread;
    private volatile @Nullable GroupService service;
    private volatile String waitingFor = "its member";

    /** @param node is asked again and again, for a changed login. Nothing else in it is followed */
    public Agent(
            Supplier<ConnectionString> node, Path stateDir, String version, Supervision supervision, ShareAt sharing) {
        ConnectionString first = node.get();
        this.setup = new Setup(
                first, new LoginWatch(first, node), stateDir, version, supervision, sharing, new WorkRecorder());
    }

    /** Returns once {@link #close} is called. */
    public void run() {
        thread = Thread.currentThread();
        TemporaryFolder.prefer(setup.stateDir().resolve("tmp"));
        try (LoginWatch login = setup.login();
                Connector connector = new Connector(setup.node(), login);
                MemberLoopThread files = new MemberLoopThread(setup, connector, clock)) {
            login.start();
            files.start();
            SplitWatch split = new SplitWatch(connector, setup.address());
            while (true) {
                Optional<GroupService> found = findGroup(connector, files, split);
                if (found.isPresent()) {
                    serve(found.get());
                }
                clock.sleep(RETRY);
            }
        } catch (CancellationException e) {
            LOG.info("stopped");
        } finally {
            stopped.countDown();
        }
    }

    Setup setup() {
        return setup;
    }

    /** Empty until the agent knows its group. */
    public Optional<AgentState> state() {
        return Optional.ofNullable(service).map(GroupService::state);
    }

    public WorkRecorder.Totals work() {
        return setup.recorder().totals();
    }

    /** Why {@link #state} is empty. */
    public String whyNoGroup() {
        return "the agent is waiting for " + waitingFor;
    }

    /** Releases every lease, so that peers take over at once. */
    @Override
    public void close() {
        Thread running = thread;
        if (running != null) {
            running.interrupt();
            if (!Uninterruptibles.awaitUninterruptibly(stopped, TIME_TO_HAND_OVER)) {
                LOG.warn("could not hand over in time; the leases will expire instead");
            }
        }
    }

    private void serve(GroupService found) {
        service = found;
        try (found) {
            found.serve();
        } finally {
            service = null;
        }
    }

    private Optional<GroupService> findGroup(Connector connector, MemberLoopThread files, SplitWatch split) {
        try {
            BsonDocument hello = connector.direct(setup.address()).run(Server.ADMIN, Server.command("hello"));
            if (hello.containsKey("arbiterOnly")) {
                throw new Refused(setup.address() + " is an arbiter, which holds no data and needs no agent");
            }
            Member member = Member.at(connector, setup.address());
            Optional<String> splitOff = split.lookAmong(() -> membersWithAgents(member));
            if (splitOff.isPresent()) {
                waitFor("its member to rejoin its group: " + splitOff.get());
                return Optional.empty();
            }
            Optional<Member.Place> place = member.locate();
            if (place.isEmpty()) {
                waitFor("this shard to be added to a cluster");
            }
            return place.map(found -> {
                LOG.info(
                        "standing beside {} in {}", member.host(), found.group().name());
                return new GroupService(member, found, this::archive, setup, files, split, clock);
            });
        } catch (MongoException e) {
            if (e.getCode() == ErrorCodes.COMMAND_NOT_FOUND
                    || e.getCode() == ErrorCodes.NO_REPLICATION_ENABLED
                    || isFromRouter(e)) {
                throw new Refused(setup.address() + " is not a replica set member; an agent stands beside"
                        + " each mongod of a shard or of the config group, and not beside a mongos");
            }
            waitFor("its member: " + Faults.describe(e));
            return files.troubledMember().map(known -> {
                Member member = new Member(connector, setup.address(), known.host());
                return new GroupService(member, known.place(member), this::archive, setup, files, split, clock);
            });
        }
    }

    /** Of its shard. A copy of a leading group has tables of its own, and is judged by the store. */
    private static Set<String> membersWithAgents(Member member) {
        return member.locate().filter(place -> !place.group().leads()).stream()
                .flatMap(place -> place.cluster().control().agents().list().stream()
                        .map(Row::value)
                        .filter(agent -> agent.group().equals(place.group())))
                .map(AgentInfo::host)
                .collect(Collectors.toSet());
    }

    /** A mongos turns down {@code replSetGetStatus} with no error code. */
    private static boolean isFromRouter(MongoException e) {
        return e instanceof MongoCommandException refusal
                && new BsonString("mongos").equals(refusal.getResponse().get("info"));
    }

    private void waitFor(String what) {
        if (!what.equals(waitingFor)) {
            LOG.warn("waiting for {}", what);
            waitingFor = what;
        }
    }

    private Archive archive(StoreAddress address) {
        return archives.computeIfAbsent(Stores.settingsOf(address), _ -> new Archive(Stores.open(address)));
    }
}
