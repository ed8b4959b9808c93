package cutline.compaction;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Slices that come to many pieces, as those of an import do. */
class LayerMergerTest {
    private static final Tiers TIERS = Tiers.of(Duration.ofDays(7));

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 5000);
    private final List<ClusterTime> times = new ArrayList<>();
    private final LayerMerger merger = new LayerMerger(
            archive,
            PLAIN.id(),
            new LayersWriter(archive.layers(PLAIN.id()).takeOver(1, "merger"), () -> {}),
            1_000_000,
            3);

    @BeforeEach
    void writeSlices() {
        model.done("first", model.copy("first", 1));
        for (int slice = 0; slice < 5; slice++) {
            model.advance(2, 5000);
            times.add(model.now());
        }
    }

    @Test
    void theyAreMergedSideBySideIntoOneLayerWithEveryVersion() {
        long versions = versionsIn(group().unmergedSlices());

        mergeAll();

        assertThat(group().unmergedSlices()).isEmpty();
        assertThat(group().layers().layers()).hasSize(1);
        List<RunRef> runs = group().runsOf(group().layers().layers().getFirst().manifest());
        assertThat(runs).hasSizeGreaterThan(3);
        assertThat(RunRef.overlap(runs)).isOne();
        assertThat(versionsIn(runs)).isEqualTo(versions);
        times.forEach(time -> model.assertExact(model.sourcesAt(time)));
    }

    @Test
    void aLostOneLeavesTheTimesBeforeItReadable() {
        store.delete(group().unmergedSlices().getLast().object());

        assertThatThrownBy(this::mergeAll).isInstanceOf(MissingObject.class);

        assertThat(group().layers().layers()).extracting(Layer::tier).containsExactly(Tiers.TOP);
        model.assertExact(model.sourcesAt(times.getFirst()));
    }

    private void mergeAll() {
        while (merger.step(TIERS)) {}
    }

    private static long versionsIn(List<RunRef> runs) {
        return runs.stream().mapToLong(RunRef::versions).sum();
    }

    private GroupView group() {
        return archive.view().group(PLAIN.id()).orElseThrow();
    }
}
