package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import java.util.List;

/** What an agent asks of its cluster's config group, or of its plain replica set. */
public interface LeadingGroup {
    /** Its replica set id, and the sorted hosts of its members that hold data. */
    record Identity(String id, List<String> hosts) {}

    Identity identity();

    Lineage lineageOf(LogPosition entry);

    /** Its primary's term, which every restart of the group raises. */
    long term();

    /** Commits a no-op at majority, and returns its time. */
    ClusterTime advance();
}
