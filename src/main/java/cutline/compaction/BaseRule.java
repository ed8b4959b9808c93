package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.List;
import java.util.Optional;

/**
 * When a base should be followed by another.
 *
 * @param overlap the most of its runs that cover one key
 */
record BaseRule(Base base, long documents, int overlap) {
    /** Chunks copied in storage order all overlap, and every read of such a base has to open them all. */
    private static final int MAX_OVERLAP = 32;

    static BaseRule of(Base base, List<RunRef> runs) {
        return new BaseRule(base, runs.stream().mapToLong(RunRef::versions).sum(), RunRef.overlap(runs));
    }

    /**
     * The time of the next base. It is the end of the first large layer with which a restore would read twice the live
     * data, so no restore reads more than that and one more layer.
     */
    Optional<ClusterTime> nextTime(List<Layer> layers) {
        if (overlap > MAX_OVERLAP) {
            return Optional.of(base.time());
        }
        long read = base.storedBytes();
        long growth = 0;
        ClusterTime newest = base.time();
        for (Layer layer : layers) {
            if (layer.tier() == Tiers.TOP && layer.newest().isAfter(base.from())) {
                read += layer.storedBytes();
                growth += layer.growth();
                newest = newest.max(layer.newest());
                if (read >= 2 * liveBytes(growth) && newest.isAfter(base.time())) {
                    return Optional.of(newest);
                }
            }
        }
        return Optional.empty();
    }

    /** Growth is left out, because what was inserted may be much smaller than what was there. */
    private double liveBytes(long growth) {
        return base.storedBytes() * (1 + (double) Math.min(0, growth) / Math.max(1, documents));
    }
}
