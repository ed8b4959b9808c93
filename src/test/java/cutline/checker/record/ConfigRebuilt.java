package cutline.checker.record;

import java.util.List;
import java.util.Set;

/**
 * The config group was lost and rebuilt, while clients wrote to ranges that kept moving.
 *
 * @param acknowledged the ids that they were told had been written
 * @param found the ids that a router gave afterwards
 * @param inconsistencies what the server's own check of the routing reported then
 * @param copied the shards that had a new image once the next backup was done
 */
public record ConfigRebuilt(
        Set<String> acknowledged, List<String> found, List<String> inconsistencies, List<String> copied) {
    @Override
    public String toString() {
        return "a rebuild of the config group, with " + acknowledged.size() + " acknowledged writes";
    }
}
