package cutline.restore.preview;

import cutline.archive.ArchiveView;
import cutline.past.ClusterAt;

/** The target as its own store last saw it. It stands in for what an operator's login may not read. */
public record StoredTarget(ArchiveView view, ClusterAt cluster) {}
