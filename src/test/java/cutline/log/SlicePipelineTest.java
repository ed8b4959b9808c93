package cutline.log;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.store.StoreUnavailable;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class SlicePipelineTest {
    private final List<String> committed = new CopyOnWriteArrayList<>();
    private final SlicePipeline pipeline = new SlicePipeline(3);
    private final CountDownLatch reached = new CountDownLatch(1);

    @Test
    void slicesAreCommittedInOrderWhileTheReaderDoesOtherThings() {
        CountDownLatch done = new CountDownLatch(1);
        pipeline.add(() -> awaitUninterruptibly(reached), () -> committed.add("first"));
        pipeline.add(reached::countDown, () -> {
            committed.add("second");
            done.countDown();
        });

        awaitUninterruptibly(done);

        assertThat(committed).containsExactly("first", "second");
    }

    @Test
    void noSliceIsCommittedAfterOneThatFailed() {
        pipeline.add(
                () -> {
                    awaitUninterruptibly(reached);
                    throw new StoreUnavailable("refused", null);
                },
                () -> committed.add("first"));
        pipeline.add(reached::countDown, () -> committed.add("second"));

        assertThatThrownBy(pipeline::drain).hasMessageContaining("refused");
        assertThatThrownBy(() -> pipeline.add(() -> {}, () -> committed.add("third")))
                .hasMessageContaining("refused");
        pipeline.close();

        assertThat(committed).isEmpty();
    }

    @Test
    void closingWaitsForTheCommitThatIsUnderWay() {
        pipeline.add(() -> {}, () -> {
            reached.countDown();
            try {
                new CountDownLatch(1).await();
            } catch (InterruptedException _) {
                committed.add("first");
            }
        });
        pipeline.add(() -> {}, () -> committed.add("second"));
        awaitUninterruptibly(reached);

        pipeline.close();

        assertThat(committed).containsExactly("first");
    }
}
