package cutline.restore.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import cutline.archive.Group;
import cutline.base.Records;
import cutline.bson.Fingerprint;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Sealing;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.restore.protocol.TaskRun;
import cutline.restore.staging.FillProgress.Open;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillTrackerTest {
    private static final String ID = "alice@example.com";
    private static final Group SHARD = new Group("1", "rs", "rs", Group.Role.REPLICA_SET);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Sealing.Keyset key = Sealing.Keyset.newPrivate();
    private final Sealing sealing = new Sealing(key::publicPart, () -> key);
    private final TaskRun taskRun = new TaskRun(
            new HeldLease(
                    control,
                    clock,
                    control.leases().claim("restore", SHARD, "host", "run").orElseThrow()),
            "fill");

    @Test
    void onlyASuccessorSeesTheIdThatALoadHasReached() {
        FillTracker tracker = new FillTracker(taskRun, clock, sealing, 1, () -> true);
        tracker.expect(List.of(1L));
        int collection = tracker.take(1).getFirst().collection();
        Open reached = new Open(collection, 1, ID.getBytes(StandardCharsets.UTF_8), Fingerprint.NOTHING, false);
        tracker.reached(reached);
        tracker.save();

        FillProgress saved = taskRun.saved(FillProgress.class).orElseThrow();
        assertThat(new String(Records.toBytes(saved), StandardCharsets.ISO_8859_1))
                .doesNotContain(ID);
        assertThat(saved.open()).containsExactly(Open.start(collection));
        assertThat(new FillTracker(taskRun, clock, sealing, 1, () -> true)
                        .take(1)
                        .getFirst())
                .usingRecursiveComparison()
                .isEqualTo(reached);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorNumbersTheCollectionsAsTheFirstHolderDid(boolean reordered) {
        FillTracker first = new FillTracker(taskRun, clock, sealing, 2, () -> reordered);
        first.expect(List.of(1L, 1L));
        first.take(2);
        first.save();

        assertThat(new FillTracker(taskRun, clock, sealing, 2, () -> !reordered).isInStoreOrder())
                .isEqualTo(reordered);
    }

    @Test
    void smallCollectionsGoTogetherAndALargeOneAlone() {
        List<Long> sizes = new ArrayList<>(Collections.nCopies(100, 1000L));
        sizes.set(50, (long) FillLimits.SMALL_BYTES);
        FillTracker tracker = new FillTracker(taskRun, clock, sealing, sizes.size(), () -> true);
        tracker.expect(sizes);

        List<List<Integer>> batches = Stream.generate(() -> Lists.transform(tracker.take(4), Open::collection))
                .takeWhile(batch -> !batch.isEmpty())
                .toList();

        assertThat(batches.getFirst()).containsExactly(50);
        assertThat(batches.get(1)).hasSize(16);
        assertThat(batches.getLast()).hasSize(1);
        assertThat(batches.stream().flatMap(List::stream))
                .doesNotHaveDuplicates()
                .hasSize(100);
        tracker.save();
        assertThat(taskRun.saved(FillProgress.class).orElseThrow().open()).hasSize(100);
    }
}
