package cutline.archive;

import cutline.base.ClusterTime;

/** Consecutive log slices, merged. {@code oldest} and {@code newest} bound the effective times in it. */
public record Layer(
        int tier,
        ClusterTime oldest,
        ClusterTime newest,
        String manifest,
        long rawBytes,
        long storedBytes,
        long deletes,
        boolean changesCatalog) {
    public Layer inTier(int higher) {
        return new Layer(higher, oldest, newest, manifest, rawBytes, storedBytes, deletes, changesCatalog);
    }
}
