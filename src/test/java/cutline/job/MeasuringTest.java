package cutline.job;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Clock;
import cutline.compaction.ModelGroup;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Machines;
import cutline.control.ManualClock;
import cutline.control.Measurement;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.ProbeRequest;
import cutline.control.RestoreSummary;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MeasuringTest {
    private static final long LARGE = 27_000_000_000L;
    private static final StoreAddress STORE = new StoreAddress("backups", "prod", "http://127.0.0.1:1");
    private static final Hardware SLOW_DISK = new Hardware(2, 1.0, new DiskRates(125_000_000, 62_500_000), null);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Measuring measuring = new Measuring(control, clock);

    @Test
    void littleDataIsNeverAReason() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);

        measuring.measureIfWorthIt(STORE, 50_000_000);
        measuring.beginBeforeRestore(STORE, 2_000_000_000L);
        measuring.refresh(STORE, 2_000_000_000L);

        assertThat(request()).isEmpty();
    }

    @Test
    void aRestoreNeitherWaitsNorSharesItsStore() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);
        Duration start = clock.uptime();

        measuring.beginBeforeRestore(STORE, LARGE);

        assertThat(clock.since(start)).isZero();
        assertThat(request().orElseThrow().store()).isNull();
    }

    @Test
    void itsStoreIsMeasuredOnceSomebodyAsksForItsAccount() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);
        measuring.beginBeforeRestore(STORE, LARGE);
        RestoreSummary summary =
                new RestoreSummary("", "files", STORE.toString(), "", Instant.EPOCH, Duration.ofMinutes(5), null, null);

        measuring.measureAfter(
                new Result("r", Operation.Kind.RESTORE, true, null, null, 0, 0, false, null, summary), LARGE);

        assertThat(ProbeRequest.rows(control).value(Rows.ONLY).map(ProbeRequest::store))
                .contains(STORE);
    }

    @Test
    void aSilentAgentIsWaitedForOnlySoLongAndThenFindsNoRequest() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);
        Duration start = clock.uptime();

        assertThat(measuring.measureIfWorthIt(STORE, LARGE)).isTrue();

        assertThat(clock.since(start)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(20));
        assertThat(request()).isEmpty();
    }

    @Test
    void allReadAgainIfOneClientWasCold() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);
        List<ProbeRequest> answered = new ArrayList<>();
        Clock answering = new Clock() {
            @Override
            public Instant now() {
                return clock.now();
            }

            @Override
            public Duration uptime() {
                return clock.uptime();
            }

            @Override
            public void sleep(Duration duration) {
                ProbeRequest request = request().orElseThrow();
                String store = answered.isEmpty() ? null : STORE.describe();
                answered.add(request);
                Measurement.rows(control).put("a:1", new Measurement("a:1", request.id(), SLOW_DISK, store));
            }
        };

        new Measuring(control, answering).measure(STORE);

        assertThat(answered).map(ProbeRequest::onlyWhatIsUnknown).containsExactly(false, true);
    }

    @Test
    void figuresAreKeptForTheSameStoreAndMachine() {
        startAgent("a:1", 2, ProbeRequest.FEATURE);
        startAgent("old:1", 2);
        Measurement.rows(control).put("a:1", new Measurement("a:1", "earlier", SLOW_DISK, STORE.describe()));

        assertThat(measuring.measureIfWorthIt(STORE, LARGE)).isFalse();
        assertThat(measuring.measureIfWorthIt(new StoreAddress("backups", "other", STORE.endpoint()), LARGE))
                .isTrue();
        startAgent("a:1", 16, ProbeRequest.FEATURE);
        assertThat(Machines.of(control).at("a:1")).isEqualTo(Hardware.unmeasured(16));
        assertThat(measuring.measureIfWorthIt(STORE, LARGE)).isTrue();
    }

    @Test
    void aMemberThatWasNotMeasuredIsTakenToBeLikeItsPeers() {
        startAgent("a:1", 2);
        startAgent("b:1", 4);
        Measurement.rows(control).put("a:1", new Measurement("a:1", "earlier", SLOW_DISK, null));

        assertThat(Machines.of(control).at("b:1")).isEqualTo(new Hardware(4, 1.0, SLOW_DISK.disk(), null));
    }

    private Optional<ProbeRequest> request() {
        return Optional.ofNullable(control.controlSnapshot(ModelGroup.PLAIN).probeRequest());
    }

    private void startAgent(String host, int cores, String... features) {
        AgentInfo.FileAccess files = new AgentInfo.FileAccess(null, 1L << 40, null, false, cores);
        AgentInfo.Abilities abilities =
                new AgentInfo.Abilities(List.of(features), null, null, null, List.of(), 0, files, null);
        control.agents().put(host, new AgentInfo(host, ModelGroup.PLAIN, "SECONDARY", Duration.ZERO, "1", abilities));
    }
}
