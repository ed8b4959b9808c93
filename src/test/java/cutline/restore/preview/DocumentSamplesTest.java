package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.diff.ClusterAtHorizon;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.lab.load.Tollmere;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.DoubleAdder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tiny runs give a small store as many objects as a large one has. */
class DocumentSamplesTest {
    private static final StoreShape SHAPE = new StoreShape(
            1,
            40_000,
            20,
            Tollmere.Ids.RANDOM,
            StoreShape.Base.COMPACTED,
            false,
            StoreShape.Mix.WHOLE_DOCUMENTS,
            4 << 10,
            List.of(),
            false);
    private static final MemoryStore STORE = new MemoryStore();
    private static final String SHARD = GeneratedStore.GROUP.shard();

    private final ArchiveView view = new Archive(STORE).view();
    private final ClusterAt cluster = ClusterAt.of(view, GeneratedStore.endOf(SHAPE));
    private final CollectionAt collection = cluster.collections().getFirst();
    private final KeyRange whole = KeyRange.of(collection.uuid());

    @BeforeAll
    static void generate() {
        new GeneratedStore(SHAPE).writeTo(STORE);
    }

    @Test
    void aCountOpensFewRunsAndLeavesSupersededVersionsOut() {
        STORE.resetCounts();
        DoubleAdder counted = new DoubleAdder();

        new DocumentSamples(cluster, new Sizes(cluster, List.of(collection)))
                .visit(collection, (batch, weight) -> counted.add(weight * batch.size()));

        assertThat(STORE.requests())
                .isLessThan(cluster.group(SHARD).runsFor(whole).size() / 3);
        long documents = cluster.documents(collection, collection.parts().getFirst())
                .toList()
                .size();
        assertThat(counted.longValue()).isCloseTo(documents, withinPercentage(10));
    }

    @Test
    void soDoesACountOfChanges() {
        ClusterAtHorizon present = new ClusterAtHorizon(view, new RunReader(STORE), cluster);
        ClusterTime since = view.window().spans().getFirst().from();
        STORE.resetCounts();

        ChangeCount changes = ChangeCount.of(present, SHARD, Set.of(collection.uuid()), since, 48);

        assertThat(STORE.requests())
                .isLessThan(present.logRuns(SHARD, since).all().size() / 2);
        Set<Key> changed = new HashSet<>();
        present.changes(present.logRuns(SHARD, since), whole, since)
                .toList()
                .forEach(version -> changed.add(version.key()));
        assertThat(changes.documents().get(collection.uuid())).isCloseTo(changed.size(), withinPercentage(25));
    }
}
