package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.control.AgentFault;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.ManualClock;
import cutline.job.Job;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoreWaitsTest {
    private static final Optional<StoreAddress> STORE =
            Optional.of(StoreAddress.parse("gs://backups", "127.0.0.1:9000"));
    private static final String REFUSED =
            "cannot list in " + STORE.orElseThrow().describe() + ": the store answered 401";

    private final ManualClock clock = new ManualClock();
    private final StoreWaits waits = new StoreWaits(clock);

    @Test
    void aGroupThatTheStoreRefusesWaitsAsLongAsForAnOutage() {
        LiveAgents refused = idleFor("in any words", AgentFault.Kind.STORE_CALL);

        assertThat(waits.unexcused("shard0", refused, STORE)).isEmpty();
        assertThat(waits.unexcused("shard1", new LiveAgents(List.of()), STORE)).isPresent();

        clock.sleep(Duration.ofHours(1));
        for (long minute = 0; minute < Job.LONGEST_STORE_OUTAGE.toMinutes(); minute++) {
            assertThat(waits.unexcused("shard0", refused, STORE)).isEmpty();
            clock.sleep(Duration.ofMinutes(1));
        }
        assertThat(waits.unexcused("shard0", refused, STORE)).isPresent().isEqualTo(refused.whyNoneWorks());
    }

    @Test
    void onlyAnOlderAgentIsJudgedByItsWords() {
        assertThat(waits.unexcused("shard0", idleFor(REFUSED, null), STORE)).isEmpty();
        assertThat(waits.unexcused("shard1", idleFor("its login was refused", null), STORE))
                .isPresent();
        assertThat(waits.unexcused("shard2", idleFor(REFUSED, AgentFault.Kind.OTHER), STORE))
                .isPresent();
    }

    private static LiveAgents idleFor(String fault, AgentFault.@Nullable Kind kind) {
        AgentInfo.Abilities abilities =
                new AgentInfo.Abilities(List.of(), fault, null, null, List.of(), 0, null, null, null, kind);
        Group group = new Group("id", "shard0", "shard0", Group.Role.SHARD);
        return new LiveAgents(List.of(new AgentInfo("db1", group, "SECONDARY", Duration.ZERO, "1", abilities)));
    }
}
