package cutline.monitor;

import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.Damaged;
import cutline.control.VersionDrops;
import cutline.mongo.Cluster;
import cutline.mongo.Release;
import cutline.past.FeatureVersions;
import cutline.store.MissingObject;
import java.util.List;

/** The stored times that a cluster cannot restore, because its feature compatibility version has been lowered since. */
public final class TooNew {
    private TooNew() {}

    /** {@code view} is of the cluster's own store. It reads no run unless the version may have been lowered. */
    public static List<Span> spans(Cluster cluster, ArchiveView view) {
        return new VersionDrops(cluster.control())
                .last()
                .map(drop -> view.restorable().stream()
                        .filter(span -> !span.from().isAfter(drop))
                        .toList())
                .filter(earlier -> !earlier.isEmpty())
                .map(earlier -> read(Release.featuresOf(cluster.config()), view, earlier))
                .orElse(List.of());
    }

    /** What cannot be read is the self-check's to report, and must not hide the rest of the status. */
    private static List<Span> read(String version, ArchiveView view, List<Span> spans) {
        try {
            return FeatureVersions.newerThan(version, view, spans);
        } catch (Damaged | MissingObject unreadable) {
            return List.of();
        }
    }
}
