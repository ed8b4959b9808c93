package cutline.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.Failure;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readers that take longer than any view of the store lasts. */
class OutlastedViewTest {
    private static final int STORED = 160;
    private static final int MOST_VIEWS = 200;
    private static final List<BsonValue> IDS =
            IntStream.range(0, STORED + 40).<BsonValue>mapToObj(BsonInt32::new).toList();

    private final AtomicInteger reads = new AtomicInteger();
    private volatile int readsInAView = Integer.MAX_VALUE;
    private final AtomicInteger views = new AtomicInteger();
    private final Archive archive = new Archive(new MemoryStore() {
        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            if (reads.incrementAndGet() > readsInAView) {
                throw new MissingObject("a run of view " + views);
            }
            return super.getRange(key, offset, length);
        }
    });
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 1);

    @BeforeEach
    void backUp() {
        group.done("first", group.copy("first", 1));
        // A run for each, so that every piece of a batch has something new to read.
        IntStream.range(1, STORED).forEach(group::insert);
    }

    @Test
    void anErasureKeepsWhatItHasFoundRestorable() {
        group.deleteAllBut(0);

        assertThat(outlasting(subject ->
                        IDS.stream().filter(subject.restorable(IDS)::containsId).toList()))
                .isEqualTo(IDS.subList(0, STORED));
    }

    @Test
    void anErasureKeepsWhatItHasFoundPresent() {

        assertThat(outlasting(subject ->
                        subject.present(IDS, group.now(), _ -> List.of()).values()))
                .containsExactlyInAnyOrderElementsOf(IDS.subList(0, STORED));
    }

    @Test
    @ExpectedFailure("A reader of one pass that always outlasts the grace period starts again without end")
    void aSinglePassEndsOrFails() {
        readsInAView = 0;

        Throwable end = catchThrowable(() -> Reading.of(archive.store(), view -> {
            noteNewView();
            return TrialFold.run(ClusterAt.of(view, group.now()), _ -> {});
        }));

        assertThat(end).isInstanceOf(Failure.class);
    }

    /** Runs {@code work} with views that last for half of its reads. */
    private Collection<BsonValue> outlasting(Function<ErasureSubject, Collection<BsonValue>> work) {
        ErasureSubject first = subject();
        ErasureSubject second = subject();
        reads.set(0);
        Collection<BsonValue> _ = work.apply(first);
        readsInAView = reads.getAndSet(0) / 2;
        views.set(0);
        Collection<BsonValue> result = work.apply(second);
        assertThat(views.get()).isPositive();
        return result;
    }

    private ErasureSubject subject() {
        return new ErasureSubject(
                this::afresh, new Name("db", "c"), new Control(new MemoryTable(new ManualClock()), new Silence()));
    }

    private ArchiveView afresh() {
        noteNewView();
        return archive.view();
    }

    private void noteNewView() {
        assertThat(views.incrementAndGet()).as("views taken").isLessThan(MOST_VIEWS);
        reads.set(0);
    }
}
