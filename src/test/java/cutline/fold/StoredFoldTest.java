package cutline.fold;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bson.BsonDocument;

/** A document lies in a buffer that its run goes on to use for later blocks, so here most documents span several. */
class StoredFoldTest {
    private static final int TIMES = 6;

    @Property(tries = 200, seed = "1")
    void foldingFromBlocksGivesWhatApplyingEachVersionInOrderGives(@ForAll long seed) {
        Random random = new Random(seed);
        List<Version> versions = new ArrayList<>();
        for (int id = 0; id < 12; id++) {
            versions.add(version(id, 1, 0, Kind.IMAGE, random));
            for (int ordinal = random.nextInt(25); ordinal > 0; ordinal--) {
                Kind kind =
                        List.of(Kind.IMAGE, Kind.REPLACE, Kind.DIFF, Kind.DIFF).get(random.nextInt(4));
                versions.add(version(id, 2 + random.nextInt(TIMES), ordinal, kind, random));
            }
        }
        ClusterTime time = new ClusterTime(1 + random.nextInt(TIMES));
        Map<Key, byte[]> expected = new TreeMap<>();
        versions.stream()
                .filter(version -> !version.time().isAfter(time))
                .sorted()
                .forEach(version -> expected.compute(version.key(), (_, before) -> PostImage.of(before, version)));

        MemoryStore store = new MemoryStore();
        try (FoldedDocuments documents = new Fold(ClusterTime.MIN, time)
                .read(new RunReader(store).read(scatter(versions, store, random), KeyRange.ALL), Corrections.NONE)) {
            List<Folded> folded = Cursor.until(() -> documents.nextChecked() ? documents.copy() : null, () -> {})
                    .toList();
            assertThat(folded).extracting(Folded::key).containsExactlyElementsOf(expected.keySet());
            assertThat(folded).allMatch(document -> Arrays.equals(document.bytes(), expected.get(document.key())));
        }
    }

    /** Some versions go to two runs. */
    private static List<RunRef> scatter(List<Version> versions, MemoryStore store, Random random) {
        List<List<Version>> runs = IntStream.rangeClosed(0, random.nextInt(4))
                .<List<Version>>mapToObj(_ -> new ArrayList<>())
                .toList();
        for (Version version : versions) {
            random.ints(1 + random.nextInt(2), 0, runs.size())
                    .distinct()
                    .forEach(run -> runs.get(run).add(version));
        }
        return IntStream.range(0, runs.size())
                .filter(run -> !runs.get(run).isEmpty())
                .mapToObj(run -> Runs.put(store, "run" + run, runs.get(run)))
                .toList();
    }

    private static Version version(int id, int time, int ordinal, Kind kind, Random random) {
        int length = random.nextInt(random.nextInt(30) == 0 ? 400_000 : 30_000);
        String text = Character.toString('a' + random.nextInt(26)).repeat(length);
        BsonDocument body = kind == Kind.DIFF
                ? Fields.of(random.nextBoolean() ? "u" : "i", Fields.of("f" + random.nextInt(3), text))
                : Fields.of("_id", id, "f0", text, "f1", ordinal);
        return new Version(
                Runs.documentKey(0, id),
                new ClusterTime(time),
                ordinal,
                kind,
                RawDocument.of(body).copy());
    }
}
