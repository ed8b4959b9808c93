package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.SystemClock;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.kit.ChangedSource;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.mongo.Connector;
import cutline.mongo.Member;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The agents run a build whose fold takes each update's oplog entry at its word about {@code _id}. One such write, amid a
 * thousand others a second, must be found in ten minutes, and looking must take little.
 */
@Tag("soak")
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WrongFoldIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Clock CLOCK = new SystemClock();
    private static final Duration WARM_UP = Duration.ofMinutes(1);
    private static final Duration MEASURED = Duration.ofMinutes(5);
    private static final String MEASURED_USER = "cutline-" + Access.BACKUP + "@admin";
    private static final ChangedSource ID_FAULT = new ChangedSource(
            "bson/Ids.java", "        if (isFirst(document)) {", "        if (document.length > 0) {");

    private static Operating shop;

    @BeforeAll
    static void startUnderLoad() throws IOException {
        Sandbox sandbox =
                LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(3).oplogMb(1024));
        shop = new Operating(sandbox);
        Path launcher = ID_FAULT.buildInto(LAB.newFolder());
        for (Node member : sandbox.cluster().members()) {
            Child agent = new Child(
                    "agent-" + member.name(),
                    List.of(
                            launcher.toString(),
                            "agent",
                            "--node",
                            member.uri(),
                            "--listen=off",
                            "--state-dir=" + sandbox.stateFolder(member)),
                    LocalStore.CREDENTIALS,
                    sandbox.logs().resolve("agent-" + member.name() + ".log"));
            agent.start();
            LAB.closing(agent::kill);
        }
        shop.cli().run("lab", "seed", "--size=100MB").succeeded();
        shop.fill("replaced", 5_000);
        for (int id = 0; id < 10; id++) {
            shop.collection("rebuilt")
                    .insertOne(new Document("_id", id)
                            .append("notes", "n".repeat(1_000))
                            .append("a", 1));
        }
        sandbox.init();
        shop.backUp();
        Cli.Running load = shop.cli()
                .limitedTo(Duration.ofHours(1))
                .start("lab", "load", "--size=100MB", "--rate=1000", "--batch=10", "--for=1h");
        LAB.closing(() -> load.process().destroyForcibly());
    }

    /** The same checks run in this process, which does nothing else, so that their share can be told from compaction's. */
    @Test
    @Order(1)
    void checkingTakesLittleOfAMember() {
        Sandbox sandbox = shop.sandbox();
        Node node = sandbox.cluster().groups().getFirst().secondaries().getFirst();
        for (String db : List.of("admin", "local", "tollmere", Operating.DB)) {
            node.client()
                    .getDatabase(db)
                    .runCommand(new Document("profile", 0).append("filter", new Document("user", MEASURED_USER)));
        }
        StoreAddress address =
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint());
        Archive archive = new Archive(LAB.closing(Stores.open(address)));
        Connector connector =
                LAB.closing(new Connector(new ConnectionString(sandbox.cluster().uri(Access.BACKUP))));
        Member member = new Member(connector, node.address(), node.address());
        AgentContext context = new AgentContext(
                member, member.locate().orElseThrow(), _ -> archive, () -> ControlSnapshot.EMPTY, CLOCK);
        Control control = new Control(new MemoryTable(CLOCK), new Silence());
        HeldLease heldLease = new HeldLease(
                control,
                CLOCK,
                control.leases()
                        .claim(Lease.COMPACTION, context.group(), "test", "run")
                        .orElseThrow());
        for (Runnable loop : new SelfCheck(context, address, heldLease, () -> Duration.ofDays(7)).loops()) {
            LAB.closing(Thread.ofPlatform()
                    .daemon()
                    .uncaughtExceptionHandler((_, _) -> {})
                    .start(loop)::interrupt);
        }

        CLOCK.sleep(WARM_UP);
        Duration serverBefore = serverTime(node);
        Duration agentBefore = ownTime();
        CLOCK.sleep(MEASURED);
        Duration agent = ownTime().minus(agentBefore);
        Duration server = serverTime(node).minus(serverBefore);

        System.out.printf(
                "in %s, checking took %s of the agent and %s of the server: %s%n",
                MEASURED, agent, server, CheckProgress.in(heldLease.lease(), address));
        assertThat(server).isPositive();
        assertThat(agent.plus(server)).as("2% of two cores").isLessThan(MEASURED.dividedBy(25));
        assertThat(shop.withdrawn()).isEmpty();
    }

    @Test
    @Order(2)
    void oneReplacementWithItsIdLastIsFound() {
        assertFound(
                "replaced",
                _ -> shop.sandbox()
                        .cluster()
                        .client()
                        .getDatabase(Operating.DB)
                        .runCommand(
                                Document.parse("{update: 'replaced', updates: [{q: {_id: 1}, u: {a: 5, _id: 1}}]}")));
    }

    @Test
    @Order(3)
    void oneUpdateThatLeavesTheIdOutIsFound() {
        assertFound(
                "rebuilt",
                documents -> documents.updateOne(
                        Filters.eq(1), List.of(Document.parse("{$replaceWith: {notes: '$notes', a: 5}}"))));
    }

    private static void assertFound(String name, Consumer<MongoCollection<Document>> write) {
        ClusterTime before = now();
        Duration start = CLOCK.uptime();
        write.accept(shop.collection(name));
        ClusterTime after = now();

        Document withdrawn = Await.value("a withdrawal", Duration.ofMinutes(10), () -> {
            CLOCK.sleep(Duration.ofSeconds(2));
            return shop.withdrawn().stream()
                    .filter(each -> ("shop." + name).equals(each.getString("only")))
                    .findAny();
        });
        System.out.printf("%s was found after %d s%n", name, CLOCK.since(start).toSeconds());
        assertThat(Sandbox.time(withdrawn, "since")).isBetween(before, after);
        assertThat(shop.withdrawn()).allMatch(each -> each.getString("only").startsWith("shop."));

        ClusterTime later = now();
        Await.until(
                "a new image",
                () -> shop.cli().json("list").getList("restorable", Document.class).stream()
                        .anyMatch(span -> Sandbox.time(span, "to").isAfter(later)));
        shop.cli().json("get", "shop." + name, "--id", "1", "--time", before.toString());
        assertThat(shop.cli()
                        .run("get", "shop." + name, "--id", "1", "--time", after.toString())
                        .status())
                .isEqualTo(3);
    }

    private static ClusterTime now() {
        return ClusterTime.of(new Judge(shop.sandbox().cluster().client()).time());
    }

    private static Duration ownTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static Duration serverTime(Node node) {
        Pattern nanos = Pattern.compile("Slow query.*\"cpuNanos\":(\\d+)");
        return Duration.ofNanos(nanos.matcher(node.process().log())
                .results()
                .mapToLong(found -> Long.parseLong(found.group(1)))
                .sum());
    }
}
