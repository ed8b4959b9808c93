package cutline.owner;

import static cutline.owner.Shop.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ConnectionString;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.kit.Lab;
import cutline.kit.Reconfiguration;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster that is made from another's disks has its ids, its settings and its logins. */
class CopiedClusterIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String COPY = "looks like a copy";

    @Test
    void aCopyStandsBackUntilItIsToldThatItIsTheCluster() {
        Shop production = Shop.open(LAB.sandbox(ClusterSpec.replicaSet().members(1)));
        LocalStore store = production.sandbox().store();
        Shop copy = new Shop(LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1)));
        Disks.clone(
                Disks.snapshot(production.leader(), LAB.newFolder()),
                copy.sandbox().cluster().config());
        copy.order("staging");
        production.order("production");
        Snapshot wanted = production.remember();
        String backup = production.backUp().getString("id");

        assertRefused(copy.cli().run("prune"), COPY, production.leader().address());
        copy.sandbox().startAgents(AgentSpec::beside);
        assertRefused(copy.cli().run("backup"), COPY, "cutline init --store", "cutline init --take-over");
        assertRefused(copy.cli().run("delete", backup, "--dry-run"), COPY);
        assertRefused(copy.cli().run("init", "--retain", "30d"), COPY);
        assertRefused(copy.restore(wanted), COPY);
        assertRefused(copy.cli().run("init", "--take-over"), "is still writing");
        assertThat(copy.cli().run("status").out()).contains(COPY);
        assertRefused(copy.restore(wanted, "--from", store.url(), "--endpoint", store.endpoint()), "--no-undo");
        copy.assertRestores(wanted, "--from", store.url(), "--endpoint", store.endpoint(), "--no-undo");

        Snapshot last = production.remember();
        assertThat(production.spans()).as("no gap, and no restore's hole").hasSize(1);

        production.sandbox().destroyCluster();
        copy.cli().run("init", "--take-over").succeeded();
        copy.order("moved");
        copy.assertBacksUpExactly();
        copy.assertRestores(last);
    }

    @Test
    void aCopyWithTheSameHostNamesAndTheWholeLogStandsBackOnOtherMachines() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Shop shop = Shop.open(sandbox);
        Snapshot before = shop.remember();
        Path state = sandbox.stateFolder(shop.leader());
        sandbox.agent(shop.leader()).kill();
        shop.leader().stop();
        Path originalState = Disks.copy(state, LAB.newFolder());
        Folders.delete(state);

        shop.leader().start();
        shop.order("staging");
        sandbox.startAgent(shop.leader(), AgentSpec.beside(shop.leader()));
        Await.until("status to ask", () -> shop.cli().run("status").out().contains("init --take-over"));
        assertRefused(shop.cli().run("backup"), COPY, "another machine or state folder");

        sandbox.agent(shop.leader()).kill();
        Disks.copy(originalState, state);
        sandbox.startAgent(shop.leader(), AgentSpec.beside(shop.leader()));
        Await.until("the refusal to end", () -> shop.cli().run("backup").status() == 0);
        shop.assertRestores(before);
    }

    @Test
    void aDeploymentsNameTellsACopyWithTheSameHostNames() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(1));
        sandbox.startAgents(member -> named(member, "production"));
        Shop shop = Shop.open(sandbox);
        Path owners = sandbox.store().bucketFolder().resolve(LocalStore.PREFIX).resolve("owner");
        Await.until("the store to name its owner", () -> Files.exists(owners));

        ClusterTime since = ClusterTime.of(shop.remember().time());
        shop.order("bad");
        shop.remember();
        sandbox.agent(shop.leader()).pause();
        String undo = shop.cli()
                .json("undo", "shop.orders", "--since", since.toString(), "--yes", "--no-wait")
                .getString("id");

        // Nothing on the disks, and nothing in the oplog, differs.
        sandbox.startAgent(shop.leader(), named(shop.leader(), "staging"));
        assertThat(shop.cli().run("wait", undo).toString())
                .as("an undo that came with the disks ends")
                .contains(COPY);
        assertRefused(shop.cli().run("backup"), COPY, "'production'", "'staging'");

        sandbox.startAgent(shop.leader(), named(shop.leader(), "production"));
        Await.until("the refusal to end", () -> shop.cli().run("backup").status() == 0);
        assertThat(shop.spans()).hasSize(1);
    }

    @Test
    void aMemberThatIsSplitOffUnderItsRunningAgentAddsNothingToTheLog() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().withoutLogins());
        ReplicaSet group = sandbox.cluster().config();
        Node leaving = group.secondaries().getFirst();
        List<Node> staying = group.members().stream()
                .filter(member -> !member.equals(leaving))
                .toList();
        Child agent = sandbox.startAgent(leaving, AgentSpec.beside(leaving));
        Shop shop = Shop.open(sandbox);

        agent.pause();
        Document config = configOf(leaving);
        Reconfiguration.reconfigure(
                group, members -> members.removeIf(member -> member.get("host").equals(leaving.address())));
        // A heartbeat that is under way would carry the forced configuration to the others.
        Await.until(
                "the removal",
                () -> staying.stream()
                        .allMatch(member -> configOf(member)
                                        .getList("members", Document.class)
                                        .size()
                                == 2));
        awaitNoHeartbeats(group, leaving);
        config.getList("members", Document.class)
                .removeIf(member -> !member.get("host").equals(leaving.address()));
        leaving.admin(new Document("replSetReconfig", config).append("force", true));
        Await.until("the copy to lead", leaving::isPrimary);
        Shop.order(leaving.client(), "in the copy");
        agent.resume();

        Path log = sandbox.logs().resolve("agent-" + leaving.name() + ".log");
        Await.until("the agent to stand back", () -> Folders.read(log).contains("to rejoin its group"));
        staying.forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));
        // The sandbox's own address lists the copy too.
        shop.cli()
                .run("backup", "--cluster", new ReplicaSet(group.name(), staying).uri())
                .succeeded();
        assertThat(shop.archive().view().window().spans()).hasSize(1);
    }

    @Test
    void aCopiedConfigGroupUsesNeitherTheOriginalsRouterNorItsShard() {
        LocalCluster production = LAB.cluster(ClusterSpec.sharded(1).members(1));
        Node router = production.routers().getFirst();
        LocalCluster staging = LAB.cluster(ClusterSpec.sharded(0).members(1));
        staging.routers().getFirst().kill();
        Disks.clone(Disks.snapshot(production.config().primary(), LAB.newFolder()), staging.config());

        try (Cluster original =
                        Cluster.connect(new ConnectionString(production.config().uri()));
                Cluster copy =
                        Cluster.connect(new ConnectionString(staging.config().uri()))) {
            assertThat(original.router(List.of(router.address()))).isNotNull();
            assertThat(original.provenPrimaryOf(original.shards().getFirst())).isNotNull();

            assertThatThrownBy(() -> copy.router(List.of(router.address())))
                    .isInstanceOf(MongoException.class)
                    .hasMessageContaining("no mongos of this cluster");
            assertThatThrownBy(() -> copy.provenPrimaryOf(copy.shards().getFirst()))
                    .isInstanceOf(Refused.class)
                    .hasMessageContaining("belongs to another cluster");
        }
    }

    /** A member can go on sending them to one that it has removed, until its next reconfiguration. */
    private static void awaitNoHeartbeats(ReplicaSet group, Node removed) {
        Await.until("the heartbeats to end", Duration.ofMinutes(1), () -> {
            long before = heartbeatsTo(removed);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
            if (heartbeatsTo(removed) == before) {
                return true;
            }
            Reconfiguration.reconfigure(group, _ -> {});
            return false;
        });
    }

    private static long heartbeatsTo(Node member) {
        return member.admin(new Document("serverStatus", 1))
                .getEmbedded(List.of("metrics", "commands", "replSetHeartbeat", "total"), Number.class)
                .longValue();
    }

    private static Document configOf(Node member) {
        return member.admin(new Document("replSetGetConfig", 1)).get("config", Document.class);
    }

    private static AgentSpec named(Node member, String deployment) {
        return AgentSpec.beside(member).with("CUTLINE_DEPLOYMENT", deployment);
    }
}
