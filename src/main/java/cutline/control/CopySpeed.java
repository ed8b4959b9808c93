package cutline.control;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import cutline.archive.Group;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** How fast a shard's last full copy went. Before a cluster's first restore, nothing else shows how fast its servers are. */
public record CopySpeed(double bytesPerSecond) {
    /** A smaller copy shows mostly its fixed costs. */
    private static final long LEAST_BYTES = 150_000_000;

    /** For a copy that had no limit, and was made in one go. */
    public static void note(Control control, Group group, long bytes, Duration took) {
        if (bytes >= LEAST_BYTES && group.role() != Group.Role.CONFIG) {
            rows(control).put(group.shard(), new CopySpeed(1000.0 * bytes / Math.max(1, took.toMillis())));
        }
    }

    /** The shards' median, so that one which was busy or cut off does not count. */
    public static Optional<Double> usual(Control control) {
        List<Double> speeds =
                Lists.transform(rows(control).list(), row -> row.value().bytesPerSecond());
        return speeds.isEmpty()
                ? Optional.empty()
                : Optional.of(Quantiles.median().compute(speeds));
    }

    private static Rows<CopySpeed> rows(Control control) {
        return new Rows<>(control.table(), "copy-speed/", CopySpeed.class);
    }
}
