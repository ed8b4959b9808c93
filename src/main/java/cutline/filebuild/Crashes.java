package cutline.filebuild;

import cutline.base.Defects;
import cutline.index.IndexEntries;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a bug from costing more than the index or collection that meets it. After its first crash a build goes on from its
 * saved progress with nothing given up, since a member that gave up alone could not use its files.
 */
final class Crashes {
    private static final Logger LOG = LoggerFactory.getLogger(Crashes.class);

    /** Each costs the work since the last save. */
    private static final int MOST_COLLECTIONS = 10;

    private final Map<String, String> givenUp = new ConcurrentHashMap<>();
    private volatile boolean hasCrashed;

    private static final class Crash extends RuntimeException {
        private final String collection;
        private final RuntimeException defect;

        Crash(String collection, RuntimeException defect) {
            this.collection = collection;
            this.defect = defect;
        }
    }

    /** Throws a defect that it cannot get past. */
    <T> T outlast(Supplier<T> build) {
        while (true) {
            try {
                return build.get();
            } catch (Crash crash) {
                String reason = Defects.describe(crash.defect);
                LOG.warn("the build of {} met {}", crash.collection, reason);
                if (hasCrashed
                        && (givenUp.putIfAbsent(crash.collection, "its build met " + reason) != null
                                || givenUp.size() > MOST_COLLECTIONS)) {
                    throw crash.defect;
                }
                hasCrashed = true;
            }
        }
    }

    /** What to throw for an exception in the work on {@code collection}. */
    RuntimeException blame(CollectionRequest collection, RuntimeException thrown) {
        return Defects.isOne(thrown) ? new Crash(collection.name(), thrown) : thrown;
    }

    void blaming(CollectionRequest collection, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            throw blame(collection, e);
        }
    }

    /** Returns only if {@code entries} may keep what they have given up. */
    void review(IndexEntries entries) {
        entries.defect().filter(_ -> !hasCrashed).ifPresent(defect -> {
            throw defect;
        });
    }

    Optional<String> whyGivenUp(String collection) {
        return Optional.ofNullable(givenUp.get(collection));
    }
}
