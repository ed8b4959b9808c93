package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.Growth;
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

    /** A group that hardly changes would otherwise never let go of a layer. Two weeks, at the default. */
    private static final int MAX_LAYERS = 336;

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
        int count = 0;
        Growth growth = Growth.NONE;
        ClusterTime newest = base.time();
        for (Layer layer : layers) {
            if (layer.tier() == Tiers.TOP && layer.newest().isAfter(base.from())) {
                read += layer.storedBytes();
                count++;
                growth = growth.plus(layer.growth());
                newest = newest.max(layer.newest());
                if ((read >= 2 * liveBytes(growth) || count >= MAX_LAYERS) && newest.isAfter(base.time())) {
                    return Optional.of(newest);
                }
            }
        }
        return Optional.empty();
    }

    /** What a new base would take in the store. It errs low: deleted documents count as large, and a gain as half. */
    private double liveBytes(Growth growth) {
        double deletedSize =
                Math.max(average(base.rawBytes(), documents), average(growth.insertedBytes(), growth.inserts()));
        double gain = growth.insertedBytes() - growth.deletes() * deletedSize;
        return base.storedBytes()
                + Math.min(gain, gain / 2) * Math.min(1, average(base.storedBytes(), base.rawBytes()));
    }

    private static double average(long total, long count) {
        return (double) total / Math.max(1, count);
    }
}
