package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

/** Against an array that names the owner of each of a few keys. */
class ChunkTableTest {
    private static final int KEYS = 12;
    private static final int SEEDS = 500;

    @Test
    void findsTheOwnersAndWhatMovedHoweverTheyAreSplit() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            String[] before = owners(random);
            String[] after = before.clone();
            random.ints(random.nextInt(3), 0, KEYS).forEach(key -> after[key] = "s" + random.nextInt(4));
            SetMultimap<String, String> moves = HashMultimap.create();
            IntStream.range(0, KEYS)
                    .filter(key -> !before[key].equals(after[key]))
                    .forEach(key -> moves.put(before[key], after[key]));

            ChunkTable then = table(chunks(before, random)).orElseThrow();
            ChunkTable now = table(chunks(after, random)).orElseThrow();

            assertThat(then.movesTo(now)).as("seed %d", seed).isEqualTo(moves);
            assertThat(then.placed(shard -> shard).movesTo(now)).isEqualTo(moves);
            assertThat(then.placed(_ -> "one")).hasSize(1);
            assertThat(IntStream.range(0, KEYS).mapToObj(key -> then.shardOf(ShardKey.ofBound(Fields.of("k", key)))))
                    .containsExactly(before);
        }
    }

    @Test
    void aMissingOrRepeatedChunkGivesNoTable() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<BsonDocument> chunks = chunks(owners(random), random);
            assertThat(table(chunks.subList(1, chunks.size()))).isEmpty();
            chunks.add(chunks.getFirst());
            assertThat(table(chunks)).isEmpty();
        }
    }

    @Test
    void onlyAShardWhoseVersionHasNotRisenIsKnownToHaveKeptItsChunks() {
        List<BsonDocument> chunks = chunks("a,a,a,a,b,b,b,b,c,c,c,c".split(",", -1), new Random(1));
        ChunkTable then = table(chunks).orElseThrow();
        chunks.getLast().put("lastmod", new BsonTimestamp(2, 0));
        ChunkTable now = table(chunks).orElseThrow();

        assertThat(Stream.of("a", "b", "c", "owns nothing").filter(shard -> now.mayHaveLostChunks(shard, then)))
                .containsExactly("c", "owns nothing");
    }

    private static String[] owners(Random random) {
        return random.ints(KEYS, 0, 3).mapToObj(shard -> "s" + shard).toArray(String[]::new);
    }

    private static List<BsonDocument> chunks(String[] owners, Random random) {
        List<BsonDocument> chunks = new ArrayList<>();
        Object min = new BsonMinKey();
        for (int key = 1; key <= KEYS; key++) {
            if (key == KEYS || !owners[key].equals(owners[key - 1]) || random.nextBoolean()) {
                Object max = key == KEYS ? new BsonMaxKey() : key;
                chunks.add(Fields.of(
                        "min",
                        Fields.of("k", min),
                        "max",
                        Fields.of("k", max),
                        "shard",
                        owners[key - 1],
                        "lastmod",
                        new BsonTimestamp(1, key)));
                min = max;
            }
        }
        Collections.shuffle(chunks, random);
        return chunks;
    }

    private static Optional<ChunkTable> table(List<BsonDocument> chunks) {
        ChunkTable.Builder builder = new ChunkTable.Builder();
        chunks.forEach(chunk -> builder.add(RawDocument.of(chunk)));
        return builder.build();
    }
}
