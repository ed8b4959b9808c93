package cutline.monitor;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Failure;
import cutline.mongo.Cluster;
import cutline.mongo.Member;
import cutline.mongo.Seeds;
import cutline.mongo.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The replica sets that a cluster has now, whether or not any agent stands beside them. */
public final class Topology {
    private Topology() {}

    /** The leading group comes first. Hidden members are left out. */
    public static List<Seeds> of(Cluster cluster) {
        Seeds leading = cluster.leadingSeeds();
        Stream<Seeds> shards = cluster.shards().stream()
                .map(Shard::seeds)
                .sorted(GroupStatus.NAME_ORDER)
                .map(Seeds::parse)
                .filter(shard -> !shard.name().equals(leading.name()));
        return Stream.concat(Stream.of(leading), shards).toList();
    }

    /** What identifies a cluster. Only the leading group's own members know its id. */
    public static Group leadingGroup(Cluster cluster) {
        List<String> members = cluster.leadingSeeds().members();
        List<String> errors = new ArrayList<>();
        for (String host : members) {
            try {
                return new Member(cluster.connector(), host, host)
                        .locate()
                        .orElseThrow()
                        .group();
            } catch (MongoException e) {
                errors.add(e.getMessage());
            }
        }
        throw new Failure("cannot ask any of " + members + " which cluster this is; run this from a machine that"
                + " reaches the config group (" + errors.getFirst() + ")");
    }
}
