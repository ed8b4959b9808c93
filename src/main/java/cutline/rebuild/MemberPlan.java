package cutline.rebuild;

import cutline.archive.Group;
import cutline.store.StoreAddress;
import java.util.List;

/**
 * What the agent of one empty member needs, to fill it from the store and from its shard's primary.
 *
 * @param groups the config group, and then the member's shard
 * @param seeds reaches that shard's primary
 */
public record MemberPlan(StoreAddress store, List<Group> groups, String seeds) {
    public Group shard() {
        return groups.getLast();
    }
}
