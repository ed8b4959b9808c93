package cutline.rebuild;

import com.mongodb.MongoTimeoutException;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.Control;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.ReplicaSetConfig;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.past.StoredGroups;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;

/** Checks that one member can be filled from the store, as far as that can be known without its agent. */
public final class EmptySeat {
    private static final Duration PROBE = Duration.ofSeconds(10);

    private EmptySeat() {}

    /** The name of the shard whose agents last had {@code host} in their group. */
    public static String shardOf(Control control, String host) {
        return control.agents().list().stream()
                .filter(row -> row.value().host().equals(host))
                .map(row -> row.value().group().shard())
                .findAny()
                .orElseThrow(() -> new Refused(
                        "no agent is known to have stood beside " + host + "; name its shard with --shard"));
    }

    /** @throws Refused if it cannot be */
    public static Shard survey(Cluster cluster, Archive archive, String name, String host) {
        cluster.control().requireClean();
        if (!cluster.isSharded() || name.equals(Group.CONFIG_SHARD)) {
            throw Rebuilds.needsInitialSync("only a member of a shard that is not the config group can be rebuilt");
        }
        Shard shard = Shard.of(LostShard.listed(cluster, name));
        try (Connector anonymous = cluster.connector().anonymous()) {
            BsonDocument hello = LostShard.greet(anonymous, List.of(host)).get(host);
            if (hello == null || !LostShard.isUninitiated(hello)) {
                throw new Refused(host + (hello == null ? " does not answer" : " is not an empty member")
                        + "; remove it from its replica set with"
                        + " rs.remove(), and then start it with an empty data folder and its usual options");
            }
        }

        StoredGroups stored = new StoredGroups(archive);
        GroupView view = stored.view(name);
        requireWholeIn(archive, view, view.log().settled());
        return shard;
    }

    /** @throws Refused unless the store has all that the shard held at {@code time} */
    public static void requireWholeIn(Archive archive, GroupView shard, ClusterTime time) {
        String name = shard.group().shard();
        requireCopied(shard, time);
        for (Withdrawal bad : archive.withdrawals().awaitingImage(shard)) {
            throw Rebuilds.needsInitialSync("the stored history of " + name + " is withdrawn (" + bad.reason() + ")");
        }
        List<String> excluded = Rebuilds.excludedIn(new StoredGroups(archive).at(name, time));
        if (!excluded.isEmpty()) {
            throw Rebuilds.needsInitialSync("the backups exclude " + Units.some(excluded));
        }
    }

    /** @throws Refused unless the store has an image of {@code group}, and a log from there to {@code time} */
    public static void requireCopied(GroupView group, ClusterTime time) {
        if (group.coverage().baseFor(time).isEmpty()) {
            throw Rebuilds.needsInitialSync(
                    group.group().shard() + " has not been copied since its log began or last had a gap");
        }
    }

    /** The command cannot ask this, as its login may be unknown to the shard. */
    static void requireOutside(Server primary, String shard, String host) {
        try {
            if (ReplicaSetConfig.of(primary, PROBE).hosts(_ -> true).contains(host)) {
                throw new Refused(host + " is still in the configuration of " + shard
                        + ", and would begin an initial sync; remove it with rs.remove()");
            }
        } catch (MongoTimeoutException e) {
            throw new Refused(shard + " has no primary, and one member can be rebuilt only from a healthy shard");
        }
    }
}
