package cutline.diff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.compaction.ModelGroup;
import cutline.kit.ExpectedFailure;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A diff reads only the log and the changed keys. Here it must agree with the whole of both times. */
class ShardDiffTest {
    private static final String SHARD = ModelGroup.PLAIN.shard();

    private final Archive archive = new Archive(new MemoryStore());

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
    void theRepairsAreTheSameWhetherAStandInHasAllOfTheDocumentsOrSomeOrFails() {
        withDamage((past, group) -> {
            AtomicInteger reads = new AtomicInteger();
            Map<Key, byte[]> some = Maps.filterKeys(past.documents(), key -> key.hashCode() % 3 != 0);
            for (StandIn standIn : List.<StandIn>of(
                    (_, _) -> Optional.of(past.documents()).filter(_ -> reads.incrementAndGet() > 0),
                    (_, _) -> Optional.of(some),
                    StandIn.NONE)) {
                try (BodyFile bodies = new BodyFile();
                        ShardDiff diff = diff(past.time(), group.now(), bodies)) {
                    diff.run(null, standIn);
                    assertRepairs(diff, group.snapshot(), past);
                }
            }
            assertThat(reads).hasPositiveValue();
        });
    }

    @Test
    void theStoreRefutesAStandInWithOtherDocuments() {
        withDamage((past, group) -> {
            Map<Key, byte[]> other = Maps.transformValues(past.documents(), Ids::only);
            try (BodyFile bodies = new BodyFile();
                    ShardDiff diff = diff(past.time(), group.now(), bodies)) {
                assertThatThrownBy(() -> diff.run(null, (_, _) -> Optional.of(other)))
                        .isInstanceOf(StandIn.Refuted.class);
            }
        });
    }

    @Test
    void afterARefutationTheSurveysStartAgainFromTheStoreAlone() {
        withDamage((past, group) -> {
            List<StandIn.Refuted> refutations = new ArrayList<>();
            StandIn wrong = (_, _) -> Optional.of(Maps.transformValues(past.documents(), Ids::only));
            try (BodyFile bodies = new BodyFile();
                    ShardSurveys surveys = new ShardSurveys(refutations::add)) {
                Supplier<ShardDiff> ofNow = () -> diff(past.time(), group.now(), bodies);
                surveys.next(ofNow, (_, _) -> Optional.of(past.documents()));
                assertThat(refutations).isEmpty();

                for (int round = 0; round < 2; round++) {
                    group.advance(60, 200);
                    assertRepairs(surveys.next(ofNow, wrong), group.snapshot(), past);
                    assertThat(refutations).hasSize(1);
                }
            }
        });
    }

    /** The store checks a random sample, which cannot find the wrong document twenty times. */
    @Test
    @ExpectedFailure("A rewind can give the version of a primary that already differed from the member that was copied")
    void theStoreOverrulesAStandInWithOneOtherDocument() {
        withDamage((past, group) -> {
            Set<Key> changed = Maps.difference(
                            comparable(past.documents()),
                            comparable(group.snapshot().documents()))
                    .entriesDiffering()
                    .keySet();
            Verify.verify(changed.size() >= 20);
            for (Key odd : Iterables.limit(changed, 20)) {
                Map<Key, byte[]> other =
                        Maps.transformEntries(past.documents(), (key, body) -> key.equals(odd) ? Ids.only(body) : body);
                try (BodyFile bodies = new BodyFile();
                        ShardSurveys surveys = new ShardSurveys(_ -> {})) {
                    Map<Key, byte[]> repairs = new TreeMap<>();
                    surveys.next(() -> diff(past.time(), group.now(), bodies), (_, _) -> Optional.of(other))
                            .visitWrong(repair -> repairs.put(repair.key(), repair.body()));

                    assertThat(Verify.verifyNotNull(repairs.get(odd)))
                            .isEqualTo(past.documents().get(odd));
                }
            }
        });
    }

    @Test
    void noSurveyBuildsOnOneThatWasCutShort() {
        withDamage((past, group) -> {
            StandIn failing = (_, _) -> {
                throw new IllegalStateException("injected");
            };
            try (BodyFile bodies = new BodyFile();
                    ShardSurveys surveys = new ShardSurveys(_ -> {})) {
                Supplier<ShardDiff> ofNow = () -> diff(past.time(), group.now(), bodies);
                assertThatThrownBy(() -> surveys.next(ofNow, failing)).hasMessage("injected");

                assertRepairs(surveys.next(ofNow, StandIn.NONE), group.snapshot(), past);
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
