package cutline.restore.preflight;

import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.LiveAgents;
import cutline.mongo.Cluster;
import cutline.mongo.Seeds;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;

/**
 * Refuses, by name, a restore into a cluster that has a shard without a primary. Every later step of a command asks all shards,
 * and would only time out.
 */
public record LostShards(Cluster cluster, Clock clock) {
    private static final Duration PROBE = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(500);

    private enum Condition {
        HAS_PRIMARY(Duration.ZERO, ""),
        /** It may be holding an election. */
        NO_PRIMARY(Duration.ofSeconds(45), "has no primary"),
        /** Its only member may be restarting. */
        SILENT(Duration.ofSeconds(10), "has no member that answers");

        private final Duration patience;
        private final String words;

        Condition(Duration patience, String words) {
            this.patience = patience;
            this.words = words;
        }
    }

    private record Seen(Shard shard, Condition condition) {}

    /** It costs one command while all is well. */
    public void requireNone() {
        Duration start = clock.uptime();
        while (cluster.isSharded() && !cluster.reachesShards()) {
            List<Seen> lost = lost();
            if (lost.isEmpty()) {
                return;
            }
            if (lost.stream().anyMatch(seen -> clock.since(start).compareTo(seen.condition().patience) > 0)) {
                throw new Refused(Units.some(lost.stream()
                                .map(seen -> "shard %s (%s) %s"
                                        .formatted(
                                                seen.shard().name(),
                                                seen.shard().seeds(),
                                                seen.condition().words))
                                .toList())
                        + ". A restore needs every shard: bring it back, if need be empty, or restore into a new cluster"
                        + " with --from");
            }
            clock.sleep(POLL);
        }
    }

    private List<Seen> lost() {
        List<Seen> all = Parallel.map(Hosts.GROUPS_AT_ONCE, cluster.shards(), this::look);
        // This host may have a way to the routers alone. Then the agents know better.
        boolean reachesNone = all.stream().allMatch(seen -> seen.condition() == Condition.SILENT);
        return all.stream()
                .filter(seen -> seen.condition() != Condition.HAS_PRIMARY)
                .filter(seen -> !reachesNone || !hasAgentOfPrimary(seen.shard()))
                .toList();
    }

    private boolean hasAgentOfPrimary(Shard shard) {
        return LiveAgents.of(cluster.control()).in(group -> group.shard().equals(shard.name())).all().stream()
                .anyMatch(agent -> agent.memberState().equals("PRIMARY"));
    }

    private Seen look(Shard shard) {
        List<String> members = Seeds.parse(shard.seeds()).members();
        return new Seen(
                shard,
                Parallel.map(members.size(), members, this::conditionBy).stream()
                        .min(Condition::compareTo)
                        .orElse(Condition.SILENT));
    }

    private Condition conditionBy(String member) {
        try {
            BsonDocument hello = cluster.connector().direct(member).run(Server.ADMIN, Server.command("hello"), PROBE);
            return hello.containsKey("primary") ? Condition.HAS_PRIMARY : Condition.NO_PRIMARY;
        } catch (MongoSecurityException _) {
            return Condition.HAS_PRIMARY; // A login that only the routers know learns no more.
        } catch (MongoException _) {
            return Condition.SILENT;
        }
    }
}
