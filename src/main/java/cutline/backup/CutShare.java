package cutline.backup;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.Clock;
import cutline.selfcheck.DamageSearch;
import java.util.List;
import java.util.Set;

/**
 * What one group's share of the cut rests on.
 *
 * @param copied whether this backup made {@code base}
 */
public record CutShare(GroupView stored, Base base, boolean copied) {
    Group group() {
        return stored.group();
    }

    /** Withdraws what an unreadable {@code object} spoils. Returns a line about each finding that was not known. */
    List<String> followUp(String object, Archive archive, Clock clock) {
        return new DamageSearch(archive, group(), clock).among(Set.of(object), base);
    }
}
