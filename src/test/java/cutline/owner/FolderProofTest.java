package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.compaction.ModelGroup;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderProofTest {
    private static final StoreAddress FOLDER = StoreAddress.parse("file:///backups", null);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final ObjectStore shared = new MemoryStore();
    private final Map<String, FolderProof> agents = new LinkedHashMap<>();

    @BeforeEach
    void threeAgentsShareAFolder() {
        control.settings().put(Rows.ONLY, new Settings(FOLDER, null, Duration.ofDays(7), true, null));
        on(shared).begin();
        List.of("a", "b", "c").forEach(host -> start(host, shared));
        voteAll();
    }

    @Test
    void aCopyIsFoundOutAndCanBeChosenInstead() {
        ObjectStore copy = copy();
        clock.sleep(Duration.ofSeconds(21));
        voteAll();

        assertThatThrownBy(new SameStore(control, FOLDER, copy)::require).isInstanceOf(Refused.class);
        new SameStore(control, FOLDER, shared).require();

        on(copy).begin();
        assertThat(on(copy).holds()).isTrue();
        assertThat(on(shared).holds()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b"})
    void agentsThatStartOnAFreshCopyLoseAlthoughTheyVoteFirst(String restarted) {
        ObjectStore copy = copy();
        List<String> hosts = Splitter.on(' ').splitToList(restarted);
        hosts.forEach(host -> start(host, copy).vote(host, new Remembered(false)));
        assertThat(Maps.filterValues(agents, agent -> !agent.isProven())).containsOnlyKeys(hosts);

        voteAll();

        assertThat(Maps.filterValues(agents, agent -> !agent.isProven())).containsOnlyKeys(hosts);
        assertThat(on(copy).holds()).isFalse();
    }

    /** Tokens have random names, which must not decide it. */
    @RepeatedTest(20)
    void theMajorityDecidesWhenAllHaveJustStarted() {
        start("a", copy()).vote("a", new Remembered(false));
        clock.sleep(Duration.ofSeconds(15));
        start("b", shared);
        start("c", shared);

        voteAll();

        assertThat(Maps.filterValues(agents, FolderProof::isProven)).containsOnlyKeys("b", "c");
    }

    @Test
    void anAgentWhosePeersAreDeadGoesOnAloneInTheFolderThatItKnows() {
        FolderProof last = start("a", shared);
        last.vote("a", new Remembered(true));
        clock.sleep(Duration.ofSeconds(31));
        last.vote("a", new Remembered(true));

        assertThat(last.isProven()).isTrue();
    }

    @Test
    void inAnotherItWaitsForAnOperator() {
        clock.sleep(Duration.ofMinutes(5));
        ObjectStore copy = copy();
        FolderProof last = start("a", copy);
        last.vote("a", new Remembered(false));
        assertThat(last.isProven()).isFalse();
        assertThat(last.lacksWitnesses()).isTrue();

        on(copy).begin();
        last.vote("a", new Remembered(false));

        assertThat(last.isProven()).isTrue();
        assertThat(last.lacksWitnesses()).isFalse();
    }

    @Test
    void orForMostOfItsPeers() {
        clock.sleep(Duration.ofMinutes(5));
        agents.clear();
        List.of("a", "b").forEach(host -> start(host, shared));

        voteAll();

        assertThat(agents.values()).allMatch(FolderProof::isProven);
    }

    @Test
    void aLoneAgentDoesNotMakeACopyTheStore() {
        FolderProof last = start("a", copy());
        last.vote("a", new Remembered(false));
        Verify.verify(on(shared).holds());

        clock.sleep(Duration.ofSeconds(31));
        last.vote("a", new Remembered(false));
        List.of("b", "c").forEach(host -> start(host, shared));
        voteAll();

        assertThat(on(shared).holds()).isTrue();
    }

    @Test
    void aRowThatWentBackWithTheDisksStillFindsItsFolder() {
        Control oldDisks = new Control(new MemoryTable(clock), new Silence());
        tokenOf(oldDisks).put(Rows.ONLY, tokenOf(control).value(Rows.ONLY).orElseThrow());
        clock.sleep(Duration.ofSeconds(21));
        voteAll();

        assertThat(tokenOf(control).value(Rows.ONLY))
                .isNotEqualTo(tokenOf(oldDisks).value(Rows.ONLY));
        assertThat(new FolderProof(oldDisks, FOLDER, shared).holds()).isTrue();
    }

    @Test
    void theUnnumberedTokenOfAnEarlierReleaseStillExposesACopy() {
        ObjectStore copy = copy();
        clock.sleep(Duration.ofSeconds(1));
        String key = "probe/folder-" + UUID.randomUUID();
        shared.create(key, new byte[1]);
        tokenOf(control).put(Rows.ONLY, new FolderProof.Token(key, null));

        assertThat(on(shared).holds()).isTrue();
        assertThat(on(copy).holds()).isFalse();
    }

    @Test
    void agentsThatRaceAllPassAndLeaveOneToken() {
        List.of("d", "e", "f", "g", "h").forEach(host -> start(host, shared));
        Parallel.forEach(8, List.copyOf(agents.keySet()), host -> {
            for (int start = 0; start < 500; start++) {
                FolderProof agent = on(shared);
                agent.vote(host, new Remembered(false));
                assertThat(agent.holds()).isTrue();
            }
        });
        clock.sleep(Duration.ofSeconds(21));
        voteAll();

        assertThat(shared.list("")).hasSize(1);
    }

    private record Remembered(boolean knowsFolder) implements FolderProof.Memory {
        @Override
        public void rememberFolder() {}
    }

    private FolderProof start(String host, ObjectStore folder) {
        AgentInfo.Abilities abilities = new AgentInfo.Abilities(List.of(), null, null, null, List.of(), 0, null, null);
        control.agents().put(host, new AgentInfo(host, ModelGroup.PLAIN, "SECONDARY", Duration.ZERO, "1", abilities));
        FolderProof agent = on(folder);
        agents.put(host, agent);
        return agent;
    }

    private void voteAll() {
        for (int turn = 0; turn < 3; turn++) {
            agents.forEach((host, agent) -> agent.vote(host, new Remembered(false)));
        }
    }

    private FolderProof on(ObjectStore folder) {
        return new FolderProof(control, FOLDER, folder);
    }

    private ObjectStore copy() {
        ObjectStore copy = new MemoryStore();
        shared.list("").forEach(object -> copy.create(object.key(), shared.require(object.key())));
        return copy;
    }

    private static Rows<FolderProof.Token> tokenOf(Control tables) {
        return new Rows<>(tables.table(), "folder/" + FOLDER, FolderProof.Token.class);
    }
}
