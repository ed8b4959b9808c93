package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.mongodb.ConnectionString;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import cutline.tools.fleet.ConfigPrimary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A thousand {@link StandInAgent}s against one real config group, through three kinds of failover. All groups probe the
 * same three real members, and each driver client serves many agents, so the drivers' own monitoring is undercounted.
 */
@Tag("soak")
class HeadroomIT {
    private static final int GROUPS = Integer.getInteger("headroom.groups", 334);
    private static final int MEMBERS = 3;
    private static final int GROUPS_PER_CLIENT = 10;
    private static final int STANDING_JOBS = 2;
    private static final Duration BETWEEN_GROUPS = Duration.ofMillis(45);
    private static final Duration MEASURE_FOR = Duration.ofSeconds(30);

    /** Longer than a lease and the grace after an outage together. */
    private static final Duration AFTERMATH = Duration.ofSeconds(20);

    private final Clock clock = new SystemClock();
    private final List<Connector> connectors = new ArrayList<>();
    private final List<StandInAgent> agents = new ArrayList<>();
    private LocalCluster servers;
    private Control control;
    private ConfigPrimary configPrimary;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        servers = LocalCluster.start(ClusterSpec.sharded(1), folder);
        Cluster cluster = connect();
        control = cluster.control();
        configPrimary = new ConfigPrimary(cluster.config());
        for (int group = 0; group < GROUPS; group++) {
            if (group % GROUPS_PER_CLIENT == 0) {
                cluster = connect();
            }
            startGroup("group" + group, cluster);
            clock.sleep(BETWEEN_GROUPS);
        }
        awaitHolders(STANDING_JOBS);
    }

    @AfterEach
    void stop() {
        agents.forEach(StandInAgent::close);
        Parallel.forEach(connectors.size(), connectors, Connector::close);
        servers.close();
    }

    @Test
    void aConfigFailoverStartsNoStormOfTakeovers() {
        assertNoStormDuring(Operation.Kind.BACKUP);
    }

    @Test
    void norDoesOneWhileEveryMemberBuildsFiles() {
        Request request = new Request(
                ClusterTime.of(1, 1),
                null,
                Scope.EVERYTHING,
                Request.Method.FILES,
                List.of(),
                false,
                false,
                true,
                List.of());
        State.rows(control)
                .put(
                        Rows.ONLY,
                        new State(
                                "headroom",
                                request,
                                1,
                                Phase.PREPARING,
                                new Placement(List.of(), List.of()),
                                List.of(StandInRestore.TASK),
                                State.Block.NONE,
                                null,
                                null,
                                null));

        assertNoStormDuring(Operation.Kind.RESTORE);
    }

    private void assertNoStormDuring(Operation.Kind kind) {
        Map<String, Long> takeovers = new LinkedHashMap<>();
        takeovers.put("idle", takeoversDuring(() -> measure("Idle")));
        startOperation(kind);
        takeovers.put("an operation", takeoversDuring(() -> measure("During an operation")));
        takeovers.put("a step-down", failOver(primary -> primary.admin(new Document("replSetStepDown", 15)), _ -> {}));
        takeovers.put("a killed primary", failOver(Node::kill, Node::start));
        takeovers.put("a frozen primary", failOver(Node::pause, Node::resume));

        int leases = GROUPS * (STANDING_JOBS + 1);
        System.out.printf("%d agents, %d leases. Takeovers: %s%n", agents.size(), leases, takeovers);
        assertThat(takeovers).allSatisfy((_, count) -> assertThat(count).isLessThanOrEqualTo(leases / 100));
    }

    private void startOperation(Operation.Kind kind) {
        Duration began = clock.uptime();
        control.operations().start(new Operation("headroom", kind, "a test", clock.now(), new BsonDocument(), null));
        awaitHolders(STANDING_JOBS + 1);
        System.out.printf(
                "All %d workers started in %d ms%n", GROUPS, clock.since(began).toMillis());
    }

    private long failOver(Consumer<Node> fault, Consumer<Node> repair) {
        return takeoversDuring(() -> {
            Node old = servers.config().primary();
            fault.accept(old);
            Await.until("a new primary", () -> !servers.config().primary().equals(old));
            clock.sleep(AFTERMATH);
            repair.accept(old);
            servers.config().awaitHealthy();
            awaitHolders(STANDING_JOBS + 1);
        });
    }

    private void measure(String when) {
        Node primary = servers.config().primary();
        Multiset<String> before = configPrimary.commands();
        Duration processor = processorTime(primary);
        clock.sleep(MEASURE_FOR);
        Multiset<String> commands = Multisets.difference(configPrimary.commands(), before);
        int replication = commands.count(ConfigPrimary.REPLICATION);
        double agentSeconds = (double) MEASURE_FOR.toSeconds() * agents.size();
        System.out.printf(
                "%s: %.2f commands/s for each agent, %.2f more for replication, %.2f cores of the config primary. %s%n",
                when,
                (commands.size() - replication) / agentSeconds,
                replication / agentSeconds,
                processorTime(primary).minus(processor).toMillis() / (double) MEASURE_FOR.toMillis(),
                Multisets.copyHighestCountFirst(commands));
    }

    private static Duration processorTime(Node node) {
        return node.process().handle().info().totalCpuDuration().orElseThrow();
    }

    /** Every claim raises a token. */
    private long takeoversDuring(Runnable trial) {
        long before = sumOfTokens();
        trial.run();
        return sumOfTokens() - before;
    }

    private long sumOfTokens() {
        return control.leases().all().stream()
                .mapToLong(row -> row.value().claimed().token())
                .sum();
    }

    private void awaitHolders(int jobs) {
        Await.until(
                "every lease to be held",
                () -> control.leases().all().stream()
                                .filter(HeadroomIT::isWorking)
                                .count()
                        == (long) GROUPS * jobs);
    }

    private static boolean isWorking(Row<Lease> row) {
        return !Leases.isFree(row) && row.value().claimed().equals(row.value().active());
    }

    private void startGroup(String name, Cluster cluster) {
        Member.Place place = new Member.Place(
                new Group(name, name, name, Group.Role.SHARD), servers.shard(0).seedList(), "", cluster);
        StandInRestore restore = new StandInRestore(cluster.control(), place.group());
        for (int i = 0; i < MEMBERS; i++) {
            String probed = servers.shard(0).members().get(i).address();
            agents.add(new StandInAgent(new Member(cluster.connector(), probed, name + "-" + i), place, restore));
        }
    }

    private Cluster connect() {
        Connector connector = new Connector(new ConnectionString(servers.uri() + "/?maxPoolSize=0"));
        connectors.add(connector);
        return new Cluster(connector, connector.primary(servers.config().seedList()), true);
    }
}
