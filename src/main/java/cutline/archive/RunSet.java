package cutline.archive;

import com.google.common.collect.Streams;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Some of a group's runs. There may be too many to hold, so each call reads the pages of manifests that it needs, and may
 * throw as reading a run does.
 */
public final class RunSet {
    private final Finder finder;

    private interface Finder {
        /** At least the runs whose first and last keys are {@code wanted}. */
        Stream<RunRef> find(BiPredicate<Key, Key> wanted, boolean onlyCatalog);
    }

    private RunSet(Finder finder) {
        this.finder = finder;
    }

    public static RunSet of(List<RunRef> runs) {
        return new RunSet((_, _) -> runs.stream());
    }

    /** {@code withCatalog} are those of {@code keys} that may list a run with a version of the catalog. */
    static RunSet listedIn(Manifests manifests, List<String> keys, List<String> withCatalog) {
        return new RunSet(
                (wanted, onlyCatalog) -> Streams.stream(manifests.runs(onlyCatalog ? withCatalog : keys, wanted)));
    }

    public RunSet plus(RunSet other) {
        return new RunSet((wanted, onlyCatalog) ->
                Stream.concat(finder.find(wanted, onlyCatalog), other.finder.find(wanted, onlyCatalog)));
    }

    public RunSet filter(Predicate<RunRef> keep) {
        return new RunSet(
                (wanted, onlyCatalog) -> finder.find(wanted, onlyCatalog).filter(keep));
    }

    /** About 50 MB for a group of 750 GB. Don't keep it. */
    public List<RunRef> all() {
        return in(KeyRange.ALL);
    }

    public List<RunRef> in(KeyRange range) {
        return find(range::overlaps, range.equals(KeyRange.of(Key.CATALOG)));
    }

    /** Those whose key ranges take in one of {@code sortedKeys}. */
    public List<RunRef> around(List<Key> sortedKeys) {
        return find((first, last) -> anyBetween(sortedKeys, first, last), false);
    }

    private List<RunRef> find(BiPredicate<Key, Key> wanted, boolean onlyCatalog) {
        return finder.find(wanted, onlyCatalog)
                .filter(run -> wanted.test(run.firstKey(), run.lastKey()))
                .toList();
    }

    private static boolean anyBetween(List<Key> sorted, Key first, Key last) {
        int found = Collections.binarySearch(sorted, first);
        int next = found >= 0 ? found : -found - 1;
        return next < sorted.size() && sorted.get(next).compareTo(last) <= 0;
    }
}
