package cutline.compaction;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup.Snapshot;
import cutline.inspect.ObjectCheck;
import cutline.past.GroupAt;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** A small restore by files beside a large collection, which changes all over. */
class PatchTest {
    private static final int DAY = 86_400;
    private static final long PIECE_BYTES = 20_000;

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 100);
    private final Bystander bystander = new Bystander(100, 60_000);
    private final List<ClusterTime> times = new ArrayList<>();
    private long token = 2;

    @Test
    void itWritesOnlyWhatWasRestoredAndEveryTimeOutlivesTheSourceAndTheOldBase() {
        Base old = compactedBase();
        ClusterTime clean = restore("one");
        long stored = storedBytes();
        long read = store.bytesRead();

        Compactor compactor = newHolder();
        while (compactor.writeBase()) {}

        assertThat(storedBytes() - stored).isLessThan(old.storedBytes() / 20);
        assertThat(store.bytesRead() - read).isLessThan(old.storedBytes() / 2);
        assertThat(newestBase()).extracting(Base::from, Base::time).containsExactly(old.from(), clean);
        assertThat(archive.ledger().read().pins()).isEmpty();
        assertThat(new GroupAt(store, model.sourcesAt(model.now())).fills()).isEmpty();
        assertThat(group().storedBytes()).isLessThan(storedBytes());
        assertAllExact();

        model.advance(7 * DAY - 600, 0);
        model.done("late");
        compactor.settle();
        assertThat(group().storedBases()).doesNotContain(old);
        assertAllExact();
    }

    @Test
    void aSecondRestorePatchesThePatchWhoeverWritesEachPiece() {
        Base old = compactedBase();
        for (String operation : List.of("one", "two")) {
            ClusterTime clean = restore(operation);

            int steps = 0;
            while (newHolder().writeBase()) {
                steps++;
            }

            assertThat(steps).isGreaterThan(2);
            assertThat(newestBase()).extracting(Base::from, Base::time).containsExactly(old.from(), clean);
        }
        assertAllExact();
    }

    @Test
    void theOldRunsLeaveTheStoreByTheErasureDeadline() {
        Base old = compactedBase();
        List<RunRef> runs = group().runsOf(old.manifest());
        restore("one");
        Compactor compactor = newHolder();
        compactor.settle();
        assertThat(newestBase().from()).isEqualTo(old.from());

        model.advance(14 * DAY + 3_600, 0);
        model.done("late");
        compactor.settle();

        assertThat(runs).allMatch(run -> store.get(run.object()).isEmpty());
        times.add(model.now());
        assertAllExact();
    }

    @Test
    void theImageOfABackupIsNeverShared() {
        model.done("first", model.copy("first", 1, bystander.images(model.now())));

        assertWholeBaseAfter(restore("one"));
    }

    @Test
    void aCappedCollectionGetsAWholeBase() {
        model.setOptions(BsonDocument.parse("{capped: true, size: 1000000000}"));
        compactedBase();

        assertWholeBaseAfter(restore("one"));
    }

    @Test
    void soDoesABaseWhoseLogHasBegunToExpire() {
        compactedBase();
        write();
        model.advance(8 * DAY, 0);
        model.done("late");
        newHolder().settle();

        assertWholeBaseAfter(restore("one"));
    }

    private void assertWholeBaseAfter(ClusterTime clean) {
        newHolder().settle();

        assertThat(group().layers().bases()).anyMatch(base -> base.from().equals(clean));
        assertAllExact();
    }

    private Base compactedBase() {
        model.done("first", model.copy("first", 1, bystander.images(model.now())));
        write();
        return ForcedBase.write(archive, PLAIN, model.now());
    }

    private ClusterTime restore(String operation) {
        write();
        Snapshot source = model.snapshot();
        write();
        ClusterTime clean = model.restore(operation, source, () -> model.advance(60, 10));
        times.add(clean);
        write();
        return clean;
    }

    private void write() {
        bystander.change(model);
        model.advance(1_800, 30);
        times.add(model.now());
    }

    private Compactor newHolder() {
        return new Compactor(archive, PLAIN, ++token, PIECE_BYTES);
    }

    private void assertAllExact() {
        times.removeIf(time -> time.isBefore(archive.ledger().read().floor()));
        assertThat(times).isNotEmpty().allMatch(archive.view().window()::contains);
        for (ClusterTime time : times) {
            model.assertExact(model.sourcesAt(time));
            bystander.assertExact(new GroupAt(store, model.sourcesAt(time)));
        }
        assertThat(new ObjectCheck((_, _) -> {})
                        .check(archive.view(), List.of(new Span(times.getFirst(), times.getLast()))))
                .isEmpty();
    }

    private Base newestBase() {
        return group().bases().getLast();
    }

    private long storedBytes() {
        return store.list("").stream().mapToLong(Listed::size).sum();
    }

    private GroupView group() {
        return archive.view().group(PLAIN.id()).orElseThrow();
    }
}
