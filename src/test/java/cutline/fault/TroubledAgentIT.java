package cutline.fault;

import static cutline.fault.Drill.CONFIG;
import static cutline.fault.Drill.OTHER_SHARD;
import static cutline.fault.Drill.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.Holder;
import cutline.control.Lease;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import cutline.store.server.Cable;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy.Rule;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The members are healthy, and the agents are not. */
class TroubledAgentIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        drill = Drill.start(LAB);
    }

    @Test
    void oneCutOffAgentCannotFailABackup() throws Exception {
        Node member = drill.cluster.group(CONFIG).secondaries().getFirst();
        String backup;
        try (Cable network = new Cable()) {
            Child agent = drill.sandbox.startAgent(member, AgentSpec.of(member.uri() + network.uriOptions()));
            int oldLog = agent.log().length();
            Await.until("the agent", () -> agent.log().substring(oldLog).contains("standing beside"));
            backup = drill.startBackup("--full", "--max-rate", "160KB");
            drill.holder(backup, SHARD);
        }
        Instant cutOff = Instant.now();

        drill.requireExact(backup);
        assertThat(Duration.between(cutOff, Instant.now())).as("time cut off").isGreaterThan(Duration.ofMinutes(1));
        drill.sandbox.startAgent(member, AgentSpec.beside(member));
    }

    @Test
    void aHolderThatHangsIsReplacedThoughItsHeartbeatRuns() throws Exception {
        String backup = drill.startSlowBackup();
        Holder holder = drill.holder(backup, SHARD);
        long pid = drill.agent(holder).handle().pid();

        try (Rule hang =
                drill.store.inject(call -> call.pid() == pid && call.target().contains(backup), Fault.HOLD)) {
            hang.awaitHits(1, Await.PATIENCE);
            assertThat(drill.successor(backup, SHARD, holder, Instant.now()).host())
                    .isNotEqualTo(holder.host());
            Await.until("the backup's end", () -> drill.hasEnded(backup));
        }
        drill.requireExact(backup);
    }

    @Test
    void everyAgentRestartsAtOnce() {
        String backup = drill.startSlowBackup();
        drill.awaitHalfCopied(backup, OTHER_SHARD);

        drill.sandbox.agents().forEach(Child::kill);
        drill.sandbox.agents().forEach(Child::start);

        drill.requireExact(backup);
    }

    @Test
    void anAgentThatIsAskedToStopReleasesItsLeases() {
        String backup = drill.startSlowBackup();
        Holder holder = drill.holder(Lease.LOG, SHARD);
        Child agent = drill.agent(holder);

        Instant asked = Instant.now();
        agent.stop();
        Lease after = drill.lease(Lease.LOG, SHARD).orElseThrow();
        assertThat(after.isHeld() && after.claimed().equals(holder)).isFalse();
        drill.holderAfter(Lease.LOG, SHARD, holder.token());
        Drill.report("handover ms", Duration.between(asked, Instant.now()).toMillis());

        agent.start();
        drill.requireExact(backup);
    }
}
