package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A diff reads only the log and the changed keys. Here it must agree with the whole of both times. */
class ShardDiffTest {
    private static final String SHARD = ModelGroup.PLAIN.shard();

    private final AtomicBoolean failing = new AtomicBoolean();
    private final Archive archive = new Archive(new MemoryStore() {
        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            Preconditions.checkState(!failing.get(), "injected");
            return super.getRange(key, offset, length);
        }
    });

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void itsRepairsTurnThePresentIntoThePastWhetherOrNotItBuildsOnAnEarlierDiff(long seed) {
        Random random = new Random(seed);
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, random, 300);
        group.done("first", group.copy("first", 3));
        group.advance(60, 3000);
        ModelGroup.Snapshot past = group.snapshot();

        try (BodyFile bodies = new BodyFile()) {
            ShardDiff earlier = null;
            for (int round = 0; round < 4; round++) {
                group.advance(60, random.nextInt(1, 150));
                if (round == 2) {
                    group.deleteAllBut(250);
                }
                ShardDiff continued = diff(past.time(), group.now(), bodies);
                continued.run(earlier);
                try (ShardDiff _ = earlier;
                        ShardDiff afresh = diff(past.time(), group.now(), bodies)) {
                    afresh.run(null);
                    assertRepairs(afresh, group.snapshot(), past);
                    assertRepairs(continued, group.snapshot(), past);
                }
                earlier = continued;
            }
            earlier.close();
        }
    }

    @Test
    void noSurveyBuildsOnOneThatWasCutShort() {
        withDamage((past, group) -> {
            try (BodyFile bodies = new BodyFile();
                    ShardSurveys surveys = new ShardSurveys()) {
                ShardDiff cutShort = diff(past.time(), group.now(), bodies);
                failing.set(true);
                assertThatThrownBy(() -> surveys.next(cutShort)).hasMessageContaining("injected");
                failing.set(false);
                assertRepairs(surveys.next(diff(past.time(), group.now(), bodies)), group.snapshot(), past);
            }
        });
    }

    private void withDamage(BiConsumer<ModelGroup.Snapshot, ModelGroup> test) {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 300);
        group.done("first", group.copy("first", 3));
        group.advance(60, 3000);
        ModelGroup.Snapshot past = group.snapshot();
        group.advance(60, 300);
        test.accept(past, group);
    }

    private ShardDiff diff(ClusterTime then, ClusterTime now, BodyFile bodies) {
        ArchiveView view = archive.view();
        RunReader reader = new RunReader(view.store());
        ClusterAt past = ClusterAt.of(view, then, reader);
        ClusterAtHorizon present = ClusterAtHorizon.at(now, view, reader);
        CollectionPair pair = new CollectionPair(
                new Name("db", "c"), collection(past), collection(present.cluster()), present.cluster());
        return new ShardDiff(past, present, SHARD, List.of(pair), _ -> false, bodies);
    }

    private static CollectionAt collection(ClusterAt cluster) {
        return cluster.collections((_, _) -> true).getFirst();
    }

    /** Every write of the model is random, so a document that was written differs, unless it has come and gone. */
    private static void assertRepairs(ShardDiff diff, ModelGroup.Snapshot present, ModelGroup.Snapshot past) {
        Map<Key, byte[]> repaired = new TreeMap<>(present.documents());
        diff.visitWrong(repair -> repaired.compute(repair.key(), (_, _) -> repair.wanted() ? repair.body() : null));

        assertThat(comparable(repaired)).isEqualTo(comparable(past.documents()));
        assertThat(diff.damage().documents()).isEqualTo(differing(present, past));
    }

    private static long differing(ModelGroup.Snapshot one, ModelGroup.Snapshot other) {
        MapDifference<Key, ByteBuffer> difference =
                Maps.difference(comparable(one.documents()), comparable(other.documents()));
        return (long) difference.entriesDiffering().size()
                + difference.entriesOnlyOnLeft().size()
                + difference.entriesOnlyOnRight().size();
    }

    private static Map<Key, ByteBuffer> comparable(Map<Key, byte[]> documents) {
        return Maps.transformValues(documents, ByteBuffer::wrap);
    }
}
