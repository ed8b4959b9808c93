package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import cutline.base.Parallel;
import cutline.store.ObjectStore.Listed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link ObjectStore} must do, fake or real. */
public abstract class StoreContract {
    protected ObjectStore store;

    protected abstract ObjectStore openEmpty() throws Exception;

    public static byte[] randomBytes(int seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    @BeforeEach
    void open() throws Exception {
        store = openEmpty();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void theFirstWriteStands() {
        assertThat(store.putIfAbsent("a/b", randomBytes(1, 100))).isTrue();
        assertThat(store.putIfAbsent("a/b", randomBytes(2, 3_000_000))).isFalse();
        assertThat(store.require("a/b")).isEqualTo(randomBytes(1, 100));
    }

    @Test
    void createRecognisesItsOwnEarlierWrite() {
        assertThat(store.create("key", randomBytes(1, 100))).isTrue();
        assertThat(store.putIfAbsent("key", randomBytes(1, 100))).isFalse();
        assertThat(store.create("key", randomBytes(1, 100))).isTrue();
        assertThat(store.create("key", randomBytes(2, 100))).isFalse();
    }

    @Test
    void exactlyOneOfManyRacersWins() {
        List<Integer> racers = IntStream.range(0, 32).boxed().toList();
        for (int round = 0; round < 20; round++) {
            String key = "race/" + round + "/key";
            List<Boolean> won =
                    Parallel.map(racers.size(), racers, racer -> store.putIfAbsent(key, randomBytes(racer, 4096)));
            assertThat(won).containsOnlyOnce(true);
            assertThat(store.require(key)).isEqualTo(randomBytes(won.indexOf(true), 4096));
        }
    }

    @Test
    void anEmptyObjectHoldsItsKey() {
        assertThat(store.create("plug", new byte[0])).isTrue();
        assertThat(store.create("plug", randomBytes(1, 10))).isFalse();
        assertThat(store.require("plug")).isEmpty();
        assertThat(store.getRange("plug", 0, 10)).isEmpty();
        assertThat(store.list("plug")).extracting(Listed::key, Listed::size).containsExactly(tuple("plug", 0L));
    }

    @Test
    void anAbsentKeyIsNotAnEmptyObject() {
        store.create("folder/key", randomBytes(1, 1));
        assertThat(store.get("folder/other")).isEmpty();
        assertThatThrownBy(() -> store.getRange("absent", 0, 10)).isInstanceOf(MissingObject.class);
        assertThatThrownBy(() -> store.getRange("absent", 0, 0)).isInstanceOf(MissingObject.class);
    }

    @Test
    void aRangeIsShorterOnlyWhereTheObjectEnds() {
        byte[] bytes = randomBytes(1, 1_000_000);
        store.create("big", bytes);
        Random random = new Random(7);
        for (int i = 0; i < 100; i++) {
            int offset = random.nextInt(bytes.length);
            int length = random.nextInt(1 << random.nextInt(21));
            assertThat(store.getRange("big", offset, length))
                    .isEqualTo(Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + length)));
        }
        assertThat(store.getRange("big", 0, bytes.length + 1)).isEqualTo(bytes);
        assertThat(store.getRange("big", bytes.length, 10)).isEmpty();
        assertThat(store.getRange("big", 5L * bytes.length, 10)).isEmpty();
    }

    @Test
    void listsInKeyOrderAcrossFolders() {
        List<String> ordered = List.of("l/a-1", "l/a.2/x", "l/a/b/c", "l/a/d", "l/a0", "l/b");
        ordered.reversed().forEach(key -> store.create(key, randomBytes(1, 5)));
        store.create("lb", randomBytes(1, 5));
        assertThat(keys("l/", 100)).isEqualTo(ordered);
        assertThat(keys("l/", 3)).isEqualTo(ordered.subList(0, 3));
        assertThat(keys("l/a", 100)).isEqualTo(ordered.subList(0, 5));
        assertThat(keys("l/a/", 1)).containsExactly("l/a/b/c");
        assertThat(keys("", 100)).hasSize(7);
        assertThat(keys("none/", 1)).isEmpty();
    }

    @Test
    void listsMoreThanOnePage() {
        List<String> keys = IntStream.range(0, 2100)
                .mapToObj(i -> "many/%d/%04d".formatted(i / 700, i))
                .toList();
        store.each(keys, key -> store.create(key, new byte[0]));
        assertThat(keys("many/", Integer.MAX_VALUE)).isEqualTo(keys);
        assertThat(keys("many/", 1001)).isEqualTo(keys.subList(0, 1001));
        List<String> paged = new ArrayList<>();
        store.forEachUnder("many/", object -> paged.add(object.key()));
        assertThat(paged).isEqualTo(keys);
    }

    @Test
    void deletingReopensAKey() {
        store.create("d/e/key", randomBytes(1, 10));
        store.delete("d/e/key");
        store.delete("d/e/key");
        assertThat(store.get("d/e/key")).isEmpty();
        assertThat(store.list("d/")).isEmpty();
        assertThat(store.putIfAbsent("d/e/key", randomBytes(2, 10))).isTrue();
    }

    @Test
    void keepsKeysThatNeedEscaping() {
        String key = "odd/a b+c&d=e%20f<g>,h";
        store.create(key, randomBytes(1, 10));
        assertThat(store.require(key)).isEqualTo(randomBytes(1, 10));
        assertThat(keys("odd/a b+", 10)).containsExactly(key);
    }

    @Test
    void passesTheCheckThatInitMakes() {
        StoreCheck.requireConditionalWrites(store);
        assertThat(store.list("")).isEmpty();
    }

    private List<String> keys(String prefix, int limit) {
        return store.list(prefix, limit).stream().map(Listed::key).toList();
    }
}
