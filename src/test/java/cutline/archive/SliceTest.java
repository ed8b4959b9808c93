package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Layers that were merged from links which a bucket has since lost. The log then uses those links' numbers again. */
class SliceTest {
    private final Chain<LogState, RunRef> log = new Archive(new MemoryStore()).log("g");
    private final ChainWriter<LogState, RunRef> writer = log.takeOver(1, "a");

    @Test
    void aLogThatFollowsItsLayersLosesNothing() {
        settle(10, 20);
        log.takeOver(2, "b");

        assertThat(runsAfter(merged(2, 10))).isEmpty();
        assertThat(runsAfter(merged(3, 20))).isEmpty();
    }

    @Test
    void whatLiesBetweenTheLayersAndTheNextLinkCountsAsLost() {
        settle(10, 50, 60);

        assertThat(runsAfter(merged(3, 20))).singleElement().satisfies(lost -> {
            assertThat(lost.oldest()).isEqualTo(time(20).next());
            assertThat(lost.newest()).isEqualTo(time(60));
        });
    }

    @Test
    void soDoesALogThatHasPassedItsLayersInFewerLinks() {
        settle(10, 50);

        assertThat(runsAfter(merged(9, 20))).hasSize(1);
    }

    private void settle(long... seconds) {
        for (long second : seconds) {
            Epoch epoch = new Epoch(1, time(1), time(second), List.of(), null);
            LogPosition end = new LogPosition(time(second), 1, 0, time(second));
            writer.commit(writer.state().with(epoch, end, 0), List.of(), List.of());
        }
    }

    private List<RunRef> runsAfter(Layers layers) {
        return Slice.after(layers, log, log.tail()).stream()
                .flatMap(slice -> slice.runs().stream())
                .toList();
    }

    private static Layers merged(long nextLink, long reached) {
        return Layers.EMPTY.absorbing(nextLink, time(reached), List.of());
    }

    private static ClusterTime time(long second) {
        return ClusterTime.of(second, 1);
    }
}
