package cutline.log;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.store.StoreUnavailable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class SlicePipelineTest {
    private final List<List<String>> committed = new CopyOnWriteArrayList<>();
    private final CountDownLatch reached = new CountDownLatch(1);

    @Test
    void slicesAreCommittedInOrderWhileTheReaderDoesOtherThings() {
        CountDownLatch done = new CountDownLatch(2);
        SlicePipeline<String> pipeline = new SlicePipeline<>(3, 1, slices -> {
            committed.add(slices);
            done.countDown();
        });
        pipeline.add("first", () -> awaitUninterruptibly(reached));
        pipeline.add("second", reached::countDown);

        awaitUninterruptibly(done);

        assertThat(committed).containsExactly(List.of("first"), List.of("second"));
    }

    @Test
    void aCommitTakesTheSlicesThatAreUploadedUpToItsLimitAndNoneBeyondOneThatIsNot() {
        CountDownLatch twoCommits = new CountDownLatch(2);
        SlicePipeline<String> pipeline = new SlicePipeline<>(6, 2, slices -> {
            committed.add(slices);
            twoCommits.countDown();
        });
        pipeline.add("a", () -> awaitUninterruptibly(reached));
        addUploaded(pipeline, "b");
        addUploaded(pipeline, "c");
        pipeline.add("d", () -> awaitUninterruptibly(twoCommits));
        addUploaded(pipeline, "e");
        reached.countDown();

        pipeline.drain();

        assertThat(committed).containsExactly(List.of("a", "b"), List.of("c"), List.of("d", "e"));
    }

    @Test
    void noSliceIsCommittedAfterOneThatFailed() {
        SlicePipeline<String> pipeline = new SlicePipeline<>(3, 3, committed::add);
        pipeline.add("first", () -> {
            awaitUninterruptibly(reached);
            throw new StoreUnavailable("refused", null);
        });
        pipeline.add("second", reached::countDown);

        assertThatThrownBy(pipeline::drain).hasMessageContaining("refused");
        assertThatThrownBy(() -> pipeline.add("third", () -> {})).hasMessageContaining("refused");
        pipeline.close();

        assertThat(committed).isEmpty();
    }

    @Test
    void closingWaitsForTheCommitThatIsUnderWay() {
        SlicePipeline<String> pipeline = new SlicePipeline<>(3, 1, slices -> {
            reached.countDown();
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException _) {
                committed.add(slices);
            }
        });
        pipeline.add("first", () -> {});
        pipeline.add("second", () -> {});
        awaitUninterruptibly(reached);

        pipeline.close();

        assertThat(committed).containsExactly(List.of("first"));
    }

    /** Returns once its thread waits for the slice before. */
    private static void addUploaded(SlicePipeline<String> pipeline, String slice) {
        CompletableFuture<Thread> uploader = new CompletableFuture<>();
        pipeline.add(slice, () -> uploader.complete(Thread.currentThread()));
        while (uploader.join().getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
    }
}
