package cutline.selfcheck;

import cutline.archive.Manifest;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.run.RunRef;
import cutline.selfcheck.CheckProgress.Place;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads every byte of the bases and layers in a {@link Charge}, in order of their manifests' keys, so that a place in that order is all
 * the progress to save. What compaction writes meanwhile has later keys.
 *
 * @param length how long the pass should take
 * @param pause is told how long to rest after each read
 * @param suspect is told of each object that cannot be read
 */
record StorePass(ObjectStore store, Duration length, Consumer<Duration> pause, Consumer<String> suspect) {
    private static final long LEAST_BYTES_PER_SECOND = 256 << 10;
    private static final long MOST_BYTES_PER_SECOND = 64 << 20;

    /** A request counts as this many bytes at least, which keeps a small store to four a second. */
    private static final long BYTES_OF_A_REQUEST = 64 << 10;

    private static final Duration STEP = Duration.ofSeconds(20);

    private static final int RUNS_AT_ONCE =
            Math.min(4, Budget.ofProcess().memoryDividedBy(3).threads(48 << 20));

    static Place beginning(ClusterTime now) {
        return new Place(now, "", 0, 0);
    }

    /** Reads on for about twenty seconds. Returns where to go on from, or nothing if the pass is finished. */
    Optional<Place> step(Charge charge, Predicate<ClusterTime> keptBackups, Place from) {
        List<Dependency> all = charge.toRead(keptBackups);
        long bytes = all.stream().mapToLong(Dependency::storedBytes).sum();
        Step step = new Step(
                Math.clamp(bytes / Math.max(1, length.toSeconds()), LEAST_BYTES_PER_SECOND, MOST_BYTES_PER_SECOND),
                true);
        return step(charge, all, from, step);
    }

    /** The same with no rests, several runs at once, for an operator who is waiting. */
    Optional<Place> stepAtFullSpeed(Charge charge, Place from) {
        return step(charge, charge.toRead(_ -> true), from, new Step(MOST_BYTES_PER_SECOND * RUNS_AT_ONCE, false));
    }

    private static Optional<Place> step(Charge charge, List<Dependency> all, Place from, Step step) {

        for (Dependency dependency : all) {
            int order = dependency.manifest().compareTo(from.manifest());
            if (order >= 0 && !dependency.firstUse().isAfter(from.start())) {
                Optional<Place> stopped =
                        step.read(dependency, order == 0 ? from : new Place(from.start(), dependency.manifest(), 0, 0));
                if (stopped.isPresent()) {
                    return stopped;
                }
            }
        }
        charge.slicesToRead()
                .forEach(slice -> step.orSuspect(() -> {
                    step.rest(step.check(slice));
                    return Optional.empty();
                }));
        return Optional.empty();
    }

    private final class Step {
        private final long bytesPerSecond;
        private final boolean isPaced;
        private long bytesRead;

        Step(long bytesPerSecond, boolean isPaced) {
            this.isPaced = isPaced;
            this.bytesPerSecond = bytesPerSecond;
        }

        /** Returns where it stopped, if the step ended first. One bad object spoils the rest, which is then left. */
        Optional<Place> read(Dependency dependency, Place from) {
            int atOnce = isPaced ? 1 : RUNS_AT_ONCE;
            return orSuspect(() -> {
                Manifest manifest = new Manifest(store, dependency.manifest());
                rest(0);
                for (int page = from.page(); page < manifest.pages().size(); page++) {
                    List<RunRef> runs = manifest.runsOn(manifest.pages().get(page));
                    for (int run = page == from.page() ? from.run() : 0; run < runs.size(); run += atOnce) {
                        if (bytesRead > bytesPerSecond * STEP.toSeconds()) {
                            return Optional.of(new Place(from.start(), from.manifest(), page, run));
                        }
                        List<RunRef> needed = runs.subList(run, Math.min(runs.size(), run + atOnce)).stream()
                                .filter(dependency::needs)
                                .toList();
                        store.each(needed, this::check).forEach(this::rest);
                    }
                }
                return Optional.empty();
            });
        }

        private Optional<Place> orSuspect(Supplier<Optional<Place>> reading) {
            try {
                return reading.get();
            } catch (Damaged damaged) {
                suspect.accept(damaged.key());
            } catch (MissingObject missing) {
                suspect.accept(missing.key());
            }
            return Optional.empty();
        }

        private long check(RunRef run) {
            DamageSearch.read(store, run);
            return run.storedBytes();
        }

        private void rest(long bytes) {
            long charged = Math.max(bytes, BYTES_OF_A_REQUEST);
            bytesRead += charged;
            pause.accept(isPaced ? Duration.ofSeconds(charged).dividedBy(bytesPerSecond) : Duration.ZERO);
        }
    }
}
