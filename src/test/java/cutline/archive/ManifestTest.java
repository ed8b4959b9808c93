package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ManifestTest {
    private static final int IDS = 100_000;

    private final MemoryStore store = new MemoryStore();

    @Property(tries = 30, seed = "1")
    void pagesGiveWhatTheWholeListWould(@ForAll long seed) {
        Random random = new Random(seed);
        List<RunRef> runs = new ArrayList<>();
        for (int left = random.nextInt(6 * Manifest.PAGE_RUNS); left > 0; left--) {
            int first = random.nextInt(IDS);
            runs.add(run(first, first + random.nextInt(random.nextInt(200) == 0 ? IDS : 50)));
        }
        RunSet stored = stored(runs);
        assertThat(stored.all()).containsExactlyInAnyOrderElementsOf(runs);
        for (RunRef edge : runs.subList(0, Math.min(40, runs.size()))) {
            KeyRange range = new KeyRange(edge.lastKey(), Runs.key(0, 2 * IDS).next());
            assertThat(stored.in(range)).hasSize((int) runs.stream()
                    .filter(run -> range.overlaps(run.firstKey(), run.lastKey()))
                    .count());
            List<Key> keys =
                    List.of(edge.firstKey(), edge.lastKey(), edge.lastKey().next());
            assertThat(stored.around(keys))
                    .containsExactlyInAnyOrderElementsOf(runs.stream()
                            .filter(run -> keys.stream()
                                    .anyMatch(new KeyRange(
                                            run.firstKey(), run.lastKey().next())::contains))
                            .toList());
        }
    }

    @Example
    void aLookupReadsTheTableAndOnePageHoweverManyRunsThereAre() {
        List<RunRef> runs = new ArrayList<>(
                IntStream.range(0, IDS).mapToObj(id -> run(id, id)).toList());
        Collections.shuffle(runs, new Random(1));
        RunSet stored = stored(runs);
        store.resetCounts();
        assertThat(stored.around(List.of(Runs.key(0, 77_777)))).containsExactly(run(77_777, 77_777));
        assertThat(store.requests()).isEqualTo(2);
        assertThat(store.bytesRead()).isLessThan(64 << 10);
    }

    @Property(tries = 300, seed = "2")
    void aFlippedBitOrALostEndIsNoticed(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] bytes = Manifest.encode(
                IntStream.range(0, 300).mapToObj(id -> run(id, id)).toList());
        int place = random.nextInt(random.nextBoolean() ? 8 : bytes.length);
        bytes[place] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        store.overwrite("manifest", random.nextBoolean() ? bytes : Arrays.copyOf(bytes, place));
        assertThatThrownBy(() -> new Manifest(store, "manifest").runs()).isInstanceOf(Damaged.class);
    }

    private RunSet stored(List<RunRef> runs) {
        store.overwrite("manifest", Manifest.encode(runs));
        return RunSet.listedIn(new Manifests(store), List.of("manifest"), List.of());
    }

    private static RunRef run(int first, int last) {
        return new RunRef(
                "run" + first, 2, 1, 1, 1, 1, Runs.key(0, first), Runs.key(0, last), ClusterTime.MIN, ClusterTime.MIN);
    }
}
