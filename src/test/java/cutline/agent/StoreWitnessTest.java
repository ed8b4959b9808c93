package cutline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Refused;
import cutline.compaction.ModelGroup;
import cutline.control.AgentFault;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.owner.SameStore;
import cutline.owner.StoreIds;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreWitnessTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final ObjectStore chosen = new MemoryStore();
    private StoreAddress address;

    @Test
    void anotherAccountsStoreIsNotTheClustersWhetherEmptyOrNot() {
        choose("az://backups/prod");
        ObjectStore other = new MemoryStore();
        StoreWitness odd = witness(other);
        assertThat(look(odd).isProven()).isFalse();

        other.create("id/another", new byte[0]);

        assertThat(look(odd).fault())
                .contains(new AgentFault(AgentFault.Kind.OTHER_STORE, SameStore.describeOther(address)));
        assertThatThrownBy(new SameStore(control, address, other)::require).isInstanceOf(Refused.class);
        assertThat(look(witness(chosen)).isProven()).isTrue();
    }

    @Test
    void aStoreThatIsEmptiedUnderAnAgentIsBegunAgain() {
        choose("az://backups/prod");
        StoreWitness running = look(witness(chosen));

        chosen.delete(StoreIds.in(chosen).orElseThrow());

        assertThat(look(running).isProven()).isTrue();
        assertThat(look(witness(chosen)).isProven()).isTrue();
    }

    @Test
    void butOnlyOnceItsPeersMissTheIdToo() {
        choose("s3://backups");
        StoreWitness running = look(witness(chosen));
        peerReports(null);

        chosen.delete(StoreIds.in(chosen).orElseThrow());

        assertThat(look(running).fault())
                .contains(new AgentFault(AgentFault.Kind.OTHER_STORE, SameStore.describeOther(address)));
        peerReports(SameStore.describeOther(address));
        assertThat(look(running).isProven()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"s3://backups, true", "az://backups, false"})
    void agentsThatAllMissTheIdGoOnOnlyIfTheAddressNamesOneStore(String url, boolean goesOn) {
        choose(url);
        StoreWitness restarted = look(witness(new MemoryStore()));
        peerReports(null);
        assertThat(look(restarted).isProven()).isFalse();

        peerReports(SameStore.describeOther(address));

        assertThat(look(restarted).isProven()).isEqualTo(goesOn);
    }

    private void choose(String url) {
        address = StoreAddress.parse(url, "127.0.0.1:9000");
        control.settings().put(Rows.ONLY, new Settings(address, null, Duration.ofDays(7), true, null));
        new StoreIds(control).note(address, chosen);
    }

    private void peerReports(String fault) {
        AgentInfo.Abilities abilities = new AgentInfo.Abilities(List.of(), fault, null, null, List.of(), 0, null, null);
        control.agents().put("peer", new AgentInfo("peer", ModelGroup.PLAIN, "PRIMARY", Duration.ZERO, "1", abilities));
    }

    private StoreWitness witness(ObjectStore store) {
        return new StoreWitness(
                control,
                address,
                store,
                "own",
                new FamiliarFolder(address, new StateFolder(Path.of("unused")), "own"),
                clock);
    }

    private static StoreWitness look(StoreWitness witness) {
        witness.lookIfDue(UUID.randomUUID());
        return witness;
    }
}
