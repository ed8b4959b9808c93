package cutline.backup;

import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What the cluster's clients saw at one time, found out with no help from the agents.
 *
 * @param collections by shard, and named by their namespaces; a shard that could not be read at that time is left out
 */
public record ClientView(Map<String, Map<UUID, String>> collections, List<Misroute> misroutes) {
    public static final ClientView UNKNOWN = new ClientView(Map.of(), List.of());

    /**
     * {@code sender} looks for a shard on hosts that {@code config.shards} does not name. MongoDB finds a replica set by its name,
     * so it keeps a removed shard's hosts if a new one takes that name.
     *
     * @param answers whether another replica set of that name runs there
     */
    public record Misroute(String sender, String shard, List<String> hosts, boolean answers) {}
}
