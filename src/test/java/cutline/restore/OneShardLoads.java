package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each shard goes its own way in a restore by files, with every kind of collection and on each version of MongoDB. */
abstract class OneShardLoads {
    @RegisterExtension
    static final Lab LAB = new Lab();

    abstract String version();

    @Test
    void aShardThatIsLateAndThenGivesUpCostsTheOtherNothing() {
        Sandbox sandbox =
                LAB.sandboxWithoutAgents(ClusterSpec.sharded(2).members(2).version(version()));
        ReplicaSet troubled = sandbox.cluster().shard(0);
        ReplicaSet healthy = sandbox.cluster().shard(1);
        Path held = sandbox.logs().resolveSibling("hold");
        sandbox.startAgents(member ->
                troubled.members().contains(member) ? FilesDrill.heldBy(held, member) : AgentSpec.beside(member));
        Restoring files = new Restoring(sandbox, "files");
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        new Rarities(files.client()).create();
        // A restart would make a member forget its far times, and so nothing would be restarted.
        Menagerie.collection(files.client(), Rarities.DB, "eras").drop();
        sandbox.init();
        sandbox.cli().json("backup");
        Snapshot good = files.remember();
        menagerie.wreck();

        Folders.write(held, "");
        List<Long> before = starts(healthy);
        troubled.members().forEach(member -> sandbox.agent(member).pause());
        Cli.Running restore = files.start(good);
        Await.until(
                "the healthy shard to restart a member", () -> !starts(healthy).equals(before));
        troubled.members().forEach(member -> sandbox.agent(member).resume());
        Node first = FilesDrill.awaitStopped(troubled);
        Node last = troubled.members().get(1 - troubled.members().indexOf(first));
        last.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}"));
        Folders.delete(held);
        restore.await().succeeded();

        assertThat(last.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: true}")))
                .containsEntry("was", false);
        UUID hashed = Rewinding.in(sandbox, Menagerie.DB).uuid("hashed");
        assertThat(LoggedInserts.into(hashed, healthy)).isLessThan(10);
        assertThat(LoggedInserts.into(hashed, troubled)).isGreaterThan(5000);
        files.assertHolds(good);
        EveryMember members = new EveryMember(sandbox.cluster());
        members.assertEqualAndValid();
        members.awaitNothingLeft();

        // The store now has one shard's documents in its log, and of the other's only where they came from.
        Snapshot restored = files.remember();
        menagerie.wreck();
        new Restoring(sandbox).restore(restored);
        files.assertHolds(good);
    }

    /** How often each member has started. */
    private static List<Long> starts(ReplicaSet group) {
        return group.members().stream()
                .map(member -> member.process()
                        .log()
                        .lines()
                        .filter(line -> line.contains("MongoDB starting"))
                        .count())
                .toList();
    }
}
