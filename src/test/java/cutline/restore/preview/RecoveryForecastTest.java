package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.compaction.ModelGroup;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Effort;
import cutline.control.Expectation;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.RecoveryEstimate;
import cutline.control.RestoreSummary;
import cutline.control.Result;
import cutline.control.Silence;
import cutline.restore.preview.Timing.Work;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryForecastTest {
    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final Archive archive = new Archive(new MemoryStore());

    @BeforeEach
    void backUp() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("first", group.copy("first", 1));
    }

    @Test
    void itCountsOnFilesOnlyOnceEveryMembersAgentAllowsThem() {
        restored("load", 100, Duration.ofSeconds(10_000));
        restored("files", 100, Duration.ofSeconds(10));
        startAgent("a:1", null);
        assertThat(estimate().method()).as("with a member that has no agent").isEqualTo("load");

        startAgent("b:1", "it is not supervised");
        assertThat(estimate().method()).isEqualTo("load");

        startAgent("b:1", null);
        assertThat(estimate().method()).isEqualTo("files");
    }

    @Test
    void aSmallRestoreDoesNotShortenIt() {
        Duration before = estimate().duration();

        restored("load", 0.01, Duration.ofSeconds(1));

        assertThat(estimate().duration()).isEqualTo(before);
    }

    private RecoveryEstimate estimate() {
        return new RecoveryForecast(control, archive).current().orElseThrow();
    }

    private void startAgent(String host, String whyNoFiles) {
        AgentInfo.FileAccess files = new AgentInfo.FileAccess(whyNoFiles, 1L << 40, null, false, 8);
        AgentInfo.Abilities abilities =
                new AgentInfo.Abilities(List.of(), null, null, null, List.of(), 1L << 40, files, List.of("a:1", "b:1"));
        control.agents().put(host, new AgentInfo(host, ModelGroup.PLAIN, "SECONDARY", Duration.ZERO, "1", abilities));
    }

    private void restored(String method, double modelledBulk, Duration took) {
        Effort modelled =
                new Timing(Map.of(Work.STARTING, 500.0, Work.LOADING, modelledBulk, Work.SWITCHING, 1.0)).effort();
        Expectation expected = new Expectation(method, modelled, Duration.ZERO, Duration.ZERO, Duration.ZERO, null);
        RestoreSummary summary = new RestoreSummary("", method, null, "", Instant.EPOCH, took, null, expected);
        control.operations()
                .finish(new Result(method, Operation.Kind.RESTORE, true, null, null, 0, 0, false, null, summary));
    }
}
