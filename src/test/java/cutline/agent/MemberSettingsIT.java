package cutline.agent;

import static cutline.kit.Reconfiguration.rejoin;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoDatabase;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Groups whose members are not alike. */
class MemberSettingsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Duration STATED_TIME = Duration.ofSeconds(75);

    @Test
    void onlyAMemberThatHoldsWhatItsGroupHoldsIsCopied() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.replicaSet().members(5));
        ReplicaSet group = sandbox.cluster().config();
        List<Node> members = group.members();
        Node indexless = members.get(2);
        Node delayed = members.get(3);
        Node hidden = members.get(4);
        rejoin(group, delayed, "{hidden: true, priority: 0, votes: 0, secondaryDelaySecs: 2}");
        rejoin(group, hidden, "{hidden: true, priority: 0, votes: 0}");
        rejoin(group, indexless, "{hidden: true, priority: 0, buildIndexes: false}");
        MongoDatabase shop = sandbox.cluster().client().getDatabase("shop");
        shop.runCommand(Document.parse(
                "{createIndexes: 'orders', indexes: [{key: {n: 1}, name: 'n', unique: true}], commitQuorum: 2}"));
        shop.getCollection("orders").insertOne(new Document("n", 1));
        sandbox.init();
        List.of(indexless, delayed).forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));

        String backup = sandbox.cli().json("backup", "--no-wait").getString("id");
        Await.until("both agents to stand back, or the backup to end", () -> {
            Document status = sandbox.cli().json("status");
            return status.get("operation") == null
                    || (status.toJson().contains("builds no indexes")
                            && status.toJson().contains("is delayed"));
        });
        sandbox.startAgent(hidden, AgentSpec.beside(hidden));
        Judge judge = new Judge(sandbox.cluster().client());
        Snapshot expected = judge.at(
                Sandbox.time(sandbox.cli().json("wait", backup), "time").bson());
        shop.getCollection("orders").drop();
        sandbox.cli().json("restore", "--backup", backup, "--method", "load", "--yes");

        assertThat(judge.compare(expected)).isEmpty();
        assertThat(sandbox.cli().run("events").out())
                .contains(hidden.address())
                .doesNotContain(indexless.address(), delayed.address());
        assertThat(sandbox.cli().run("status").out()).doesNotContain(indexless.address(), delayed.address());
    }

    @Test
    void aBackupFailsIfOnlyAnArbiterKeepsAShardsPrimary() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1));
        ReplicaSet shard = sandbox.cluster().shard(0);
        Node secondary = shard.members().get(1);
        Node arbiter = shard.members().get(2);
        sandbox.cluster()
                .config()
                .primary()
                .admin(Document.parse("{setDefaultRWConcern: 1, defaultWriteConcern: {w: 'majority'}}"));
        rejoin(shard, arbiter, "{arbiterOnly: true}");
        sandbox.startAgents(AgentSpec::beside);
        sandbox.init();
        sandbox.cli().json("backup");

        secondary.kill();
        requireFailure(sandbox, "majority of members with data");

        assertThat(sandbox.agent(arbiter).log()).contains("needs no agent");
        secondary.start();
        Await.until("the secondary", secondary::isSecondary);
        sandbox.cli().json("backup");
    }

    @Test
    @Tag("soak")
    void aBackupFailsIfAShardsOnlyAgentStandsBesideADeadMember() {
        Sandbox sandbox = LAB.sandboxWithoutAgents(ClusterSpec.sharded(1));
        Node last = sandbox.cluster().shard(0).secondaries().getFirst();
        List.of(sandbox.cluster().config().primary(), last)
                .forEach(member -> sandbox.startAgent(member, AgentSpec.beside(member)));
        sandbox.init();
        sandbox.cli().json("backup");

        last.kill();
        requireFailure(sandbox, "has no agent that can work");
    }

    private static void requireFailure(Sandbox sandbox, String cause) {
        Document ended =
                sandbox.cli().limitedTo(STATED_TIME).run("backup", "--json").json();
        assertThat(ended.getString("state")).isEqualTo("failed");
        assertThat(ended.getString("reason")).contains("shard0", cause);
    }
}
