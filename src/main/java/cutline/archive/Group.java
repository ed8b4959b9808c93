package cutline.archive;

/**
 * One replica set.
 *
 * @param id its replica set id in hex, which tells it from an earlier set of the same name
 * @param name its replica set name
 * @param shard its name in {@code config.shards}; "config" for the config group, and {@code name} for a plain set
 */
public record Group(String id, String name, String shard, Role role) {
    public static final String CONFIG_SHARD = "config";

    public enum Role {
        CONFIG,
        SHARD,
        /** A plain replica set, which is a whole cluster by itself. */
        REPLICA_SET
    }

    /** Whether the control tables live here. This group's holder leads an operation. */
    public boolean leads() {
        return role != Role.SHARD;
    }
}
