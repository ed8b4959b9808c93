package cutline.retention;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** A sorted set of the keys of links and slots, at about two bits each where their numbers are dense. */
final class NumberedKeys {
    private static final int DIGITS_IN_A_BLOCK = 3;

    /** By all of a key but its last digits. No block is empty. */
    private final NavigableMap<String, BitSet> blocks = new TreeMap<>();

    /** Ignores a key that does not end in a number, which Cutline did not write. */
    void add(String key) {
        if (isNumbered(key)) {
            blocks.computeIfAbsent(blockOf(key), _ -> new BitSet()).set(placeOf(key));
        }
    }

    void remove(String key) {
        if (isNumbered(key)) {
            blocks.computeIfPresent(blockOf(key), (_, places) -> {
                places.clear(placeOf(key));
                return places.isEmpty() ? null : places;
            });
        }
    }

    boolean contains(String key) {
        BitSet places = isNumbered(key) ? blocks.get(blockOf(key)) : null;
        return places != null && places.get(placeOf(key));
    }

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    long size() {
        return blocks.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    /** A prefix for each thousand numbers that has any, which one request lists. */
    List<String> blockPrefixes() {
        return List.copyOf(blocks.keySet());
    }

    /** In order. The set may be changed meanwhile. {@code folder} is empty, or ends with a slash. */
    Iterable<String> under(String folder) {
        List<String> prefixes = List.copyOf(blocksUnder(folder).keySet());
        return Iterables.concat(Iterables.transform(prefixes, this::keysOf));
    }

    void removeIf(String folder, Predicate<String> unwanted) {
        for (String key : under(folder)) {
            if (unwanted.test(key)) {
                remove(key);
            }
        }
    }

    void removeUnder(String folder) {
        blocksUnder(folder).clear();
    }

    NumberedKeys alsoIn(NumberedKeys other) {
        return combined(other, BitSet::and);
    }

    NumberedKeys notIn(NumberedKeys other) {
        return combined(other, BitSet::andNot);
    }

    private NumberedKeys combined(NumberedKeys other, BiConsumer<BitSet, BitSet> operation) {
        NumberedKeys result = new NumberedKeys();
        blocks.forEach((prefix, places) -> {
            BitSet kept = (BitSet) places.clone();
            operation.accept(kept, other.blocks.getOrDefault(prefix, new BitSet()));
            if (!kept.isEmpty()) {
                result.blocks.put(prefix, kept);
            }
        });
        return result;
    }

    private SortedMap<String, BitSet> blocksUnder(String folder) {
        return blocks.subMap(folder, folder + Character.MAX_VALUE);
    }

    private List<String> keysOf(String prefix) {
        return blocks.getOrDefault(prefix, new BitSet()).stream()
                .mapToObj(place -> prefix + Strings.padStart(Integer.toString(place), DIGITS_IN_A_BLOCK, '0'))
                .toList();
    }

    private static boolean isNumbered(String key) {
        return key.length() > DIGITS_IN_A_BLOCK
                && CharMatcher.inRange('0', '9').matchesAllOf(key.substring(key.length() - DIGITS_IN_A_BLOCK));
    }

    private static String blockOf(String key) {
        return key.substring(0, key.length() - DIGITS_IN_A_BLOCK);
    }

    private static int placeOf(String key) {
        return Integer.parseInt(key, key.length() - DIGITS_IN_A_BLOCK, key.length(), 10);
    }
}
