package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.archive.Group;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.Leases;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.control.Table;
import cutline.job.HeldLease;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.mongo.PinnedConnection;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FileSwapPlan.Destination;
import cutline.restore.protocol.TaskRun;
import cutline.restore.schema.LiveCatalog;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a holder makes of the commands of one that it has replaced. */
class StagingResetIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final BsonDocument OPTIONS = BsonDocument.parse("{validator: {n: {$gt: 0}}}");
    private static final int KILLED = 128 + 9;

    private static String uri;
    private static Cluster cluster;
    private static Endpoint group;

    private final ManualClock clock = new ManualClock();
    private Control control = new Control(new MemoryTable(clock), new Silence());
    private final Name name = new Name("shop", "staging" + UUID.randomUUID());
    private Destination staging;

    @BeforeAll
    static void start() {
        LocalCluster servers = LAB.cluster(ClusterSpec.replicaSet().members(1));
        uri = servers.uri();
        connect(uri);
        LAB.closing(cluster);
    }

    private static void connect(String to) {
        cluster = Cluster.connect(new ConnectionString(to));
        group = new Endpoint(cluster.config(), () -> {});
    }

    @BeforeEach
    void stage() {
        group.change(name.db(), Fields.of("create", name.collection(), "validator", OPTIONS.get("validator")));
        insert();
        staging = new Destination(
                "data", name, LiveCatalog.uuid(group, name).orElseThrow(), new BsonDocument(), List.of());
    }

    @Test
    void aReplacedHolderDropsNothing() {
        StagingReset replaced = reset(takeOver());
        replaced.empty(List.of(staging));
        takeOver();
        insert();

        assertThatThrownBy(() -> replaced.empty(List.of(staging))).isInstanceOf(Fenced.class);

        assertThat(documents()).hasSize(1);
    }

    @Test
    void aSuccessorCreatesWhatWasOnlyDropped() {
        reset(takeOver()).empty(List.of(staging));
        drop();

        reset(takeOver()).empty(List.of(staging));

        assertThat(LiveCatalog.options(group, name, staging.uuid())).contains(OPTIONS);
    }

    @Test
    void aCreateThatArrivedNeedsNoAnswer() {
        try (PinnedConnection _ = noteCreate(takeOver())) {
            reset(takeOver()).empty(List.of(staging));
        }

        assertThat(LiveCatalog.options(group, name, staging.uuid())).contains(OPTIONS);
        assertThat(documents()).isEmpty();
    }

    @Test
    void oneThatMayStillArriveFailsTheRestore() {
        drop();

        try (PinnedConnection _ = noteCreate(takeOver())) {
            assertThatThrownBy(() -> reset(takeOver()).empty(List.of(staging)))
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("never answered");
        }
    }

    /** The holder dies between noting a create and sending it. */
    @Test
    void aSuccessorCreatesWhatWasNotedAndNeverSent() {
        reset(takeOver()).empty(List.of(staging));
        drop();
        noteCreate(takeOver()).close();

        reset(takeOver()).empty(List.of(staging));

        assertThat(LiveCatalog.options(group, name, staging.uuid())).contains(OPTIONS);
    }

    @Test
    void aHolderThatFreezesThereIsKilledAndSoLosesItsConnection() throws Exception {
        Process holder = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FreezingHolder.class.getName(),
                        uri)
                .redirectErrorStream(true)
                .start();
        try {
            Await.until("its end", () -> !holder.isAlive());
            String output = new String(holder.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(holder.exitValue()).as(output).isEqualTo(KILLED);
        } finally {
            holder.destroyForcibly();
        }
    }

    /** Stops its own process once it has noted a create. */
    static final class FreezingHolder {
        private FreezingHolder() {}

        static void main(String[] arguments) {
            connect(arguments[0]);
            StagingResetIT test = new StagingResetIT();
            test.stage();
            MemoryTable table = new MemoryTable(test.clock);
            InvocationHandler freezing = (_, method, values) -> {
                Object result = method.invoke(table, values);
                if (Arrays.toString(values).contains("\"connection\"")) {
                    new ProcessBuilder("sh", "-c", "kill -STOP $PPID").start().waitFor();
                }
                return result;
            };
            test.control = new Control(
                    (Table) Proxy.newProxyInstance(
                            Table.class.getClassLoader(), new Class<?>[] {Table.class}, freezing),
                    new Silence());
            test.reset(test.takeOver()).empty(List.of(test.staging));
        }
    }

    @Test
    @ExpectedFailure("A restore by files fails if a shard gives up its files, and its holder freezes and is not killed")
    void alsoIfThatHolderStaysFrozen() {
        reset(takeOver()).empty(List.of(staging));
        drop();

        try (PinnedConnection _ = noteCreate(takeOver())) {
            assertThatCode(() -> reset(takeOver()).empty(List.of(staging))).doesNotThrowAnyException();
        }
    }

    private HeldLease takeOver() {
        clock.sleep(Leases.TERM.multipliedBy(2));
        return new HeldLease(
                control,
                clock,
                control.leases().claim("r1", GROUP, "host", "run").orElseThrow());
    }

    private StagingReset reset(HeldLease holder) {
        return new StagingReset(new FilesRows(control, "r1", GROUP), hosts(holder), group, holder, clock);
    }

    private static Hosts hosts(HeldLease holder) {
        return new Hosts(cluster, List.of(), () -> {}, holder::renew);
    }

    private PinnedConnection noteCreate(HeldLease holder) {
        String member = Fields.text(group.run("admin", Fields.of("hello", 1)), "me");
        PinnedConnection connection = hosts(holder).pin(member);
        new TaskRun(holder, StagingReset.TASK)
                .save(new StagingReset.Unanswered(staging.uuid(), member, connection.name()));
        return connection;
    }

    private void insert() {
        group.change(name.db(), Fields.of("insert", name.collection(), "documents", List.of(Fields.of("n", 1))));
    }

    private void drop() {
        group.change(name.db(), Fields.of("drop", name.collection()));
    }

    private List<BsonDocument> documents() {
        return group.find(name.db(), name.collection(), new BsonDocument());
    }
}
