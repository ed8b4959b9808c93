package cutline.rebuild.seed;

import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.explain.WorkRecorder;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.mongo.ServerErrors;
import cutline.mongo.Shard;
import cutline.rebuild.LostShard;
import cutline.rebuild.RebuildRequest;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.RebuildState;
import cutline.rebuild.SeedReport;
import cutline.restore.files.member.ShareAt;
import cutline.restore.files.member.Supervision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An agent's part in a rebuild. Its member knows of no cluster, so it reads the control tables by the address that it was
 * given. It holds no lease: every member makes the same data folder, and the leader only counts them.
 */
public final class SeedLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SeedLoop.class);
    private static final Duration IDLE = Duration.ofSeconds(1);
    private static final Duration BUSY = Duration.ofMillis(200);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(2);

    /** Its record of work is written by another thread, over the same connection. */
    private static final Duration FOR_LAST_RECORD = Duration.ofSeconds(20);

    /**
     * @param member reached with a login that it takes while it has no users
     * @param isInGroup true while the agent knows its member to be part of a group, which spares it all questions
     */
    public record Setup(
            ConnectionString cluster,
            Member member,
            Supervision supervision,
            ShareAt shareAt,
            String release,
            SeedNote.Keeper notes,
            WorkRecorder recorder,
            BooleanSupplier isInGroup) {}

    private final Setup setup;
    private final Clock clock;
    private final SeedOpening opening;
    private @Nullable Cluster cluster;
    private @Nullable Connector anonymous;
    private Duration connectedUntil = Duration.ZERO;

    public SeedLoop(Setup setup, Clock clock) {
        this.setup = setup;
        this.clock = clock;
        this.opening = new SeedOpening(setup.member(), setup.supervision(), clock);
    }

    /** Returns how long to pause. During a build it does not return. After an exception, call it again. */
    public Duration step() {
        if (continueOpening()) {
            return BUSY;
        }
        Optional<SeedNote> note = setup.notes().read();
        if (note.isEmpty() && setup.isInGroup().getAsBoolean()) {
            if (clock.uptime().compareTo(connectedUntil) >= 0) {
                disconnect();
            }
            return IDLE;
        }
        if (note.isEmpty() && hello().filter(LostShard::isUninitiated).isEmpty()) {
            return IDLE;
        }

        Control control = connect().control();
        Optional<Operation> rebuild =
                control.operations().running().filter(running -> running.kind() == Operation.Kind.REBUILD);
        if (note.isPresent() && !rebuild.map(Operation::id).equals(note.map(SeedNote::operation))) {
            // A reading of the lock may be stale, but a result is final.
            if (control.operations().hasEnded(note.get().operation())) {
                note.get().folder().discard();
                setup.notes().forget();
            }
            return IDLE;
        }
        rebuild.ifPresent(running ->
                takePart(new RebuildRows(control, running.id()), running.requestAs(RebuildRequest.class), note));
        return rebuild.isPresent() ? BUSY : IDLE;
    }

    /** False if there was no opening to go on with. */
    private boolean continueOpening() {
        Optional<SeedNote> note = setup.notes().read().filter(SeedNote::opening);
        if (note.isPresent() && opening.step(note.get().folder(), hello())) {
            setup.notes().forget();
        }
        return note.isPresent();
    }

    private void takePart(RebuildRows rows, RebuildRequest request, Optional<SeedNote> earlier) {
        RebuildState state = rows.state();
        if (earlier.isEmpty() && state.phase() == RebuildState.Phase.OPENING) {
            return; // It has taken its files already, or comes too late.
        }
        Optional<String> host = ownHost(state.hosts());
        if (host.isEmpty()) {
            return;
        }
        SeedBuilds builds = new SeedBuilds(setup, rows, host.get(), clock);
        try (builds) {
            EmptyMember member = inspect(request, host.get());
            SeedNote note = new SeedNote(rows.operation(), member.setup().dataFolder(), false);
            if (earlier.isEmpty()) {
                EmptyMember.requireNoData(setup.member().server());
                note.folder().discard();
                setup.notes().write(note);
            }
            follow(rows, builds, () -> {
                if (!builds.step(member, note.folder()) || rows.state().phase() != RebuildState.Phase.OPENING) {
                    return false;
                }
                builds.handOver(member);
                setup.notes().write(new SeedNote(note.operation(), note.dataFolder(), true));
                return true;
            });
            // It stays ready for the leader, which would otherwise end before this member serves.
            follow(rows, builds, () -> !continueOpening());
        } catch (Failure failure) {
            LOG.warn("its member cannot take part in rebuild {}: {}", rows.operation(), failure.getMessage());
            builds.fail(failure);
            follow(rows, builds, () -> false);
        } finally {
            connectedUntil = clock.uptime().plus(FOR_LAST_RECORD);
        }
    }

    /** Repeats {@code step} until that is done or the rebuild has ended, and reports meanwhile. A build outlasts an election. */
    private void follow(RebuildRows rows, SeedBuilds builds, BooleanSupplier step) {
        SeedReport.Stage reported = null;
        Duration reportedAt = Duration.ZERO;
        while (true) {
            try {
                SeedReport now = builds.report();
                if (now.stage() != reported || clock.since(reportedAt).compareTo(REPORT_EVERY) > 0) {
                    if (rows.control().operations().hasEnded(rows.operation())) {
                        return;
                    }
                    rows.reports().put(now.host(), now);
                    reported = now.stage();
                    reportedAt = clock.uptime();
                }
                if (step.getAsBoolean()) {
                    return;
                }
            } catch (MongoException e) {
                LOG.debug("the control tables did not answer", e);
            }
            clock.sleep(BUSY);
        }
    }

    private EmptyMember inspect(RebuildRequest request, String host) {
        Shard shard = connect().shards().stream()
                .filter(each -> each.name().equals(request.shard()))
                .findAny()
                .orElseThrow(() -> new Refused(request.shard() + " has left the cluster"));
        try {
            return EmptyMember.inspect(
                    new Member(setup.member().connector(), setup.member().address(), host),
                    shard.setName(),
                    setup.supervision());
        } catch (MongoException e) {
            if (ServerErrors.isRefusedLogin(e) || ServerErrors.isUnauthorized(e)) {
                throw new Refused("it demands a login, and has no users yet; give its agent --key-file");
            }
            throw e;
        }
    }

    /** The one at which this very process answers. */
    private Optional<String> ownHost(List<String> hosts) {
        Optional<BsonValue> own = hello().map(SeedLoop::processOf);
        return LostShard.greet(anonymous(), hosts).entrySet().stream()
                .filter(each -> own.equals(Optional.of(processOf(each.getValue()))))
                .map(Map.Entry::getKey)
                .findAny();
    }

    private static BsonValue processOf(BsonDocument hello) {
        return hello.getDocument("topologyVersion").getObjectId("processId");
    }

    private Optional<BsonDocument> hello() {
        return LostShard.greet(anonymous(), List.of(setup.member().address())).values().stream()
                .findAny();
    }

    private Cluster connect() {
        if (cluster == null) {
            cluster = Cluster.connect(setup.cluster());
        }
        return cluster;
    }

    private Connector anonymous() {
        if (anonymous == null) {
            anonymous = setup.member().connector().anonymous();
        }
        return anonymous;
    }

    private void disconnect() {
        if (anonymous != null) {
            anonymous.close();
            anonymous = null;
        }
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    @Override
    public void close() {
        disconnect();
    }
}
