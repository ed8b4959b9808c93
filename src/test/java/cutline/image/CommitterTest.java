package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.run.RunBytes;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitterTest {
    private volatile BiConsumer<String, byte[]> beforePut = (_, _) -> {};
    private final ObjectStore watched = new ForwardingStore(new MemoryStore()) {
        @Override
        public boolean putIfAbsent(String key, byte[] bytes) {
            beforePut.accept(key, bytes);
            return super.putIfAbsent(key, bytes);
        }
    };
    private final Chain<ImageState, Chunk> chain = new Chain<>(watched, "image", ImageState.EMPTY, Chunk.class);
    private final List<Chunk> reported = new CopyOnWriteArrayList<>();

    @Test
    void uploadsGoOnWhileALinkIsWritten() {
        try (Committer committer = committer(Long.MAX_VALUE)) {
            CountDownLatch linking = new CountDownLatch(1);
            CountDownLatch uploads = new CountDownLatch(8);
            beforePut = (key, _) -> {
                if (key.contains(Chain.LINKS)) {
                    linking.countDown();
                    Uninterruptibles.awaitUninterruptibly(uploads);
                } else {
                    uploads.countDown();
                }
            };
            handOver(committer, 0);
            Uninterruptibles.awaitUninterruptibly(linking);
            IntStream.range(1, 100).forEach(number -> handOver(committer, number));
            committer.awaitAllBut(0);
        }

        assertCommittedInOrder(100);
    }

    @Test
    void nothingIsCommittedAfterAnUploadThatFailed() {
        try (Committer committer = committer(Long.MAX_VALUE)) {
            CountDownLatch handedOver = new CountDownLatch(1);
            beforePut = (_, bytes) -> {
                if (Arrays.equals(bytes, run(2).bytes())) {
                    Uninterruptibles.awaitUninterruptibly(handedOver);
                    throw new StoreUnavailable("lost", null);
                }
            };
            IntStream.range(0, 6).forEach(number -> handOver(committer, number));
            handedOver.countDown();

            assertThatThrownBy(() -> committer.awaitAllBut(0)).isInstanceOf(StoreUnavailable.class);
            assertThatThrownBy(() -> handOver(committer, 6)).isInstanceOf(StoreUnavailable.class);
        }

        assertCommittedInOrder(2);
    }

    @Test
    void uploadsKeepToTheirMemory() {
        AtomicInteger begun = new AtomicInteger();
        try (Committer committer = committer(1)) {
            beforePut = (key, _) -> begun.addAndGet(key.contains(Chain.SLOTS) ? 1 : 0);
            for (int number = 0; number < 50; number++) {
                handOver(committer, number);
                assertThat(begun).as("all but the last are through").hasValueGreaterThanOrEqualTo(number);
            }
        }
    }

    @Test
    void aSuccessorShutsOutEverySlotThatWasReservedByDemand() {
        try (Committer committer = committer(Long.MAX_VALUE)) {
            List<RunBytes> many =
                    IntStream.range(0, 50).mapToObj(CommitterTest::run).toList();
            committer.handOver(many, runs -> new Chunk(runs, ClusterTime.of(0, 1), List.of()));
            committer.awaitAllBut(0);
            assertThat(chain.tail().reserved()).hasSizeGreaterThan(100);
            assertThat(chain.tail().index()).as("links").isLessThanOrEqualTo(3);

            chain.takeOver(2, "successor");
            handOver(committer, 1);

            assertThatThrownBy(() -> committer.awaitAllBut(0)).isInstanceOf(Fenced.class);
        }

        assertThat(watched.list(chain.slotPrefix()))
                .filteredOn(slot -> slot.size() > 0)
                .hasSize(50);
        assertCommittedInOrder(1);
    }

    private Committer committer(long memoryBytes) {
        ChainWriter<ImageState, Chunk> writer = chain.takeOver(1, "holder");
        writer.reserveByDemand();
        return new Committer(writer, () -> ImageState.EMPTY, reported::add, memoryBytes);
    }

    private void assertCommittedInOrder(int count) {
        assertThat(chain.between(0, chain.tail()).stream().flatMap(link -> link.entries().stream()))
                .containsExactlyElementsOf(reported)
                .map(chunk -> (int) chunk.time().seconds())
                .containsExactlyElementsOf(IntStream.range(0, count).boxed().toList());
    }

    private static void handOver(Committer committer, int number) {
        committer.handOver(List.of(run(number)), runs -> new Chunk(runs, ClusterTime.of(number, 1), List.of()));
    }

    private static RunBytes run(int number) {
        return RunWriter.write(List.of(new Version(
                Runs.documentKey(0, number), ClusterTime.MIN, 0, Version.Kind.IMAGE, Runs.document(number))));
    }
}
