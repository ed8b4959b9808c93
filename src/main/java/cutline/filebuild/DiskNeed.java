package cutline.filebuild;

import cutline.past.ClusterAt;

/** How much free disk a build needs on each member, at its fullest. */
public final class DiskNeed {
    private static final double INDEX_SHARE = 0.1;

    private DiskNeed() {}

    public static long estimate(ClusterAt cluster, BuildRequest request) {
        return SourceCollection.allOf(request, cluster).stream()
                .mapToLong(source -> (long) (source.estimatedBytes()
                        * (1 + INDEX_SHARE * source.request().indexes().size())))
                .sum();
    }
}
