package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Layer;
import cutline.archive.Sources;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class BaseRuleTest {
    private static final int HALF_AN_HOUR = 1800;

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 2000);
    private final Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);

    @Test
    void theLogThatArrivesWhileABaseIsWrittenKeepsARestoreWithinItsBound() {
        group.done("first", group.copy("first", 4));
        for (int step = 0; step < 60; step++) {
            group.advance(HALF_AN_HOUR, 120);

            Sources newest = group.sourcesAt(group.now());
            long live = new Images(new RunReader(archive.store()), newest).estimateStoredBytes();
            assertThat(RunRef.storedBytes(newest.base().all())
                            + RunRef.storedBytes(newest.log().all()))
                    .as("after %d half hours", step)
                    .isLessThanOrEqualTo(2 * live + largestLayer());

            // Bases go first, so each is written half an hour after its layer.
            finish(compactor::writeBase);
            finish(compactor::mergeLog);
        }
        assertThat(archive.view().groups().getFirst().layers().bases()).hasSizeGreaterThan(2);
    }

    @Test
    void aLargerGroupGetsABaseBeforeARestoreWouldFetchAThirdMore() {
        Archive large = new Archive(new MemoryStore());
        ModelGroup model = new ModelGroup(large, ModelGroup.PLAIN, new Random(1), 500);
        Compactor holder = new Compactor(large, ModelGroup.PLAIN, 1, CompactionJob.PIECE_BYTES);
        model.done("first", model.copy("first", 1, new Bystander(600, 40_000).images(model.now())));
        long live = new Images(new RunReader(large.store()), model.sourcesAt(model.now())).estimateStoredBytes();
        long most = 0;

        for (int hour = 0; hour < 20; hour++) {
            model.churn(HALF_AN_HOUR);
            model.churn(HALF_AN_HOUR);
            finish(holder::mergeLog);
            finish(holder::writeBase);
            most = Math.max(
                    most, RunRef.storedBytes(model.sourcesAt(model.now()).runs().all()));
        }

        assertThat(most).isBetween(live * 5 / 4, live * 4 / 3 + 2 * 500 * 1_000);
    }

    private static void finish(BooleanSupplier duty) {
        boolean more = true;
        while (more) {
            more = duty.getAsBoolean();
        }
    }

    private long largestLayer() {
        return archive.view().groups().getFirst().layers().layers().stream()
                .mapToLong(Layer::storedBytes)
                .max()
                .orElse(0);
    }
}
