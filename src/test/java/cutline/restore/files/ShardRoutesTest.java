package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import cutline.base.Refused;
import cutline.control.AgentInfo;
import cutline.control.ConfiguredMember;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.mongo.MemberSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard {@code a} is healthy, and each test does something to {@code b}. */
class ShardRoutesTest {
    private static final List<String> SHARDS = List.of("a", "b");

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final List<MemberSettings> ofB = new ArrayList<>(List.of(voter("b1"), voter("b2"), voter("b3")));
    private boolean upgraded = true;

    @ParameterizedTest
    @ValueSource(strings = {"UNREACHABLE", "RECOVERING", "STARTUP2"})
    void aShardGoesOnWithoutOneMember(String state) {
        beat("b3", state);
        ShardRoutes routes = byDefault();

        assertThat(routes.loaded()).isEmpty();
        assertThat(routes.absentMembers()).containsExactly("b3 is " + state);
    }

    @Test
    void andWithoutOneWhoseMachineIsGone() {
        beat("b3", "SECONDARY");
        clock.sleep(Duration.ofHours(1));

        assertThat(byDefault().describe()).isEqualTo("; it goes on though b3 has no running agent");
    }

    @Test
    void oneThatNoAgentEverAllowedToBeStoppedHasItsOwnShardLoaded() {
        assertThat(byDefault().loaded()).isEqualTo(Map.of("b", "no agent may restart b3"));
        assertThat(ShardRoutes.named(control.agents().list(), SHARDS).loaded()).containsOnlyKeys("b");
    }

    @Test
    void aDelayedMemberCountsThoughItIsDown() {
        ofB.set(2, new MemberSettings("b3", false, 60, true, false, false, Map.of()));
        beat("b3", "UNREACHABLE");

        assertThat(byDefault().loaded()).isEqualTo(Map.of("b", "b3 is delayed by 60 s"));
        assertThat(ShardRoutes.named(control.agents().list(), SHARDS).loaded()).isEmpty();
    }

    @Test
    void anArbiterNeedsNoAgent() {
        ofB.set(2, new MemberSettings("b3", true, 0, true, true, false, Map.of()));

        assertThat(byDefault()).isEqualTo(ShardRoutes.ALL_BY_FILES);
    }

    @Test
    void norDoesOneWithAnAgentCountAsMissing() {
        ofB.set(2, new MemberSettings("b3", true, 0, true, true, false, Map.of()));
        beat("b3", "ARBITER");
        assertThat(byDefault()).isEqualTo(ShardRoutes.ALL_BY_FILES);

        upgraded = false;
        beat("b3", "ARBITER");
        assertThat(byDefault()).isEqualTo(ShardRoutes.ALL_BY_FILES);
    }

    @Test
    void aShardWithNoMajorityIsLoaded() {
        ofB.add(voter("b4"));
        beat("b3", "UNREACHABLE");
        beat("b4", "RECOVERING");

        assertThat(byDefault().loadedShards())
                .containsExactly("b (no majority of its members can take files (b3 is UNREACHABLE, b4 is RECOVERING))");
    }

    @Test
    void theRouteIsRefusedIfNoShardIsLeftForIt() {
        byDefault();

        assertThatThrownBy(() -> ShardRoutes.byDefault(control.agents().list(), List.of("b")))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("no agent may restart b3");
    }

    /** They do not say whether an absent member is delayed, and would not load a shard when told to. */
    @Test
    void olderAgentsTakeFilesOnlyIfNoMemberIsMissing() {
        upgraded = false;
        beat("b3", "SECONDARY");
        assertThat(byDefault()).isEqualTo(ShardRoutes.ALL_BY_FILES);

        beat("b3", "UNREACHABLE");
        assertThatThrownBy(this::byDefault).hasMessageContaining("b3 is UNREACHABLE, and not every agent is upgraded");
    }

    @Test
    void theySeeAHiddenMemberThatIsDownWithItsAgent() {
        upgraded = false;
        beat("b3", "SECONDARY");
        clock.sleep(Duration.ofHours(1));

        assertThatThrownBy(this::byDefault)
                .hasMessageContaining("b3 has no running agent, and not every agent is upgraded");
    }

    @Test
    void andOneThatIsRecovering() {
        upgraded = false;
        beat("b3", "RECOVERING");

        assertThatThrownBy(this::byDefault).hasMessageContaining("b3 is RECOVERING, and not every agent is upgraded");
    }

    private ShardRoutes byDefault() {
        beat("a1", "PRIMARY");
        beat("b1", "PRIMARY");
        beat("b2", "SECONDARY");
        return ShardRoutes.byDefault(control.agents().list(), SHARDS);
    }

    private void beat(String host, String state) {
        String shard = host.substring(0, 1);
        List<ConfiguredMember> configured = MemberSettings.dataMembers(shard.equals("a") ? List.of(voter("a1")) : ofB);
        AgentInfo.Abilities abilities = new AgentInfo.Abilities(
                upgraded ? List.of(ShardRoutes.FEATURE) : List.of(),
                null,
                null,
                null,
                List.of(),
                0,
                new AgentInfo.FileAccess(null, 0, null, false, 1),
                configured.stream().map(ConfiguredMember::host).toList());
        Group group = new Group(shard, shard, shard, Group.Role.SHARD);
        boolean knows = upgraded && !state.equals("UNREACHABLE");
        control.agents()
                .put(
                        host,
                        new AgentInfo(
                                host, group, state, Duration.ZERO, "", abilities, null, knows ? configured : null));
    }

    private static MemberSettings voter(String host) {
        return new MemberSettings(host, false, 0, true, true, true, Map.of());
    }
}
