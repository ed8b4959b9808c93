package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster with the owner's id and host names, and no deployment name, whose oplog lacks the end of the stored log. */
class OwnerWatchTest {
    private final ManualClock clock = new ManualClock();
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup original = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private final OwnerCheck check = new OwnerCheck(
            new StoreAddress("bucket", "", null),
            archive,
            new Control(new MemoryTable(clock), new Silence()),
            new Copy(),
            null);
    private final OwnerWatch watch = new OwnerWatch(check, clock);

    @BeforeEach
    void backUp() {
        original.done("first", original.copy("first", 1));
        ChainWriter<LogState, RunRef> log = archive.log(ModelGroup.PLAIN.id()).takeOver(2, "log");
        LogPosition end = new LogPosition(original.now(), 1, 1, original.now());
        log.commit(log.state().with(log.state().epochs().getLast(), end, 0), List.of(), List.of());
    }

    @Test
    @ExpectedFailure("A clone with the same host names that starts while the original is down takes over its store")
    void theOriginalsSilenceDoesNotMakeACopyTheOwner() {
        for (int second = 0; second < 60; second++) {
            watch.look();
            clock.sleep(Duration.ofSeconds(1));
        }

        assertThat(check.judge().kind()).isNotEqualTo(OwnerCheck.Kind.OWN);
    }

    private final class Copy implements LeadingGroup {
        @Override
        public Identity identity() {
            // As the holder of the model's log is named.
            return new Identity(ModelGroup.PLAIN.id(), List.of("log"));
        }

        @Override
        public Lineage lineageOf(LogPosition entry) {
            return Lineage.LACKS;
        }

        @Override
        public ClusterTime advance() {
            return original.now().next();
        }
    }
}
