package cutline.rebuild;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.AgentInfo;
import cutline.control.ConfiguredMember;
import cutline.control.Row;
import cutline.mongo.Cluster;
import cutline.mongo.Connector;
import cutline.mongo.Seeds;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.past.StoredGroups;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/**
 * A shard that the operator has declared lost, as the cluster, the store and its own addresses show it now.
 *
 * @param listed its document in {@code config.shards}
 * @param empty the addresses at which a server answers that belongs to no replica set yet
 * @param lastSeen when one of its agents last found its member serving
 * @param loggedSessions false if any of its agents was of a release whose log does not note sessions
 */
public record LostShard(
        BsonDocument listed,
        GroupView stored,
        LogEnd end,
        List<String> empty,
        Instant lastSeen,
        boolean loggedSessions) {
    /** A server forgets a session's writes this long after the last. */
    static final Duration SESSION_LIFETIME = Duration.ofMinutes(30);

    private static final Duration PROBE = Duration.ofSeconds(3);
    private static final Set<String> SERVING = Set.of("PRIMARY", "SECONDARY");

    /** @throws Refused if any of its members answers with data, or the store cannot give its last state */
    public static LostShard survey(Cluster cluster, Archive archive, String name) {
        if (!cluster.isSharded() || name.equals(Group.CONFIG_SHARD)) {
            throw new Refused(
                    cluster.isSharded()
                            ? "for the config group, give --config"
                            : "only a part of a sharded cluster can be rebuilt; restore into a new replica set");
        }
        BsonDocument listed = listed(cluster, name);
        GroupView stored = new StoredGroups(archive).view(name);
        LogEnd end = LogEnd.of(cluster.control(), stored);
        requireSoundHistory(archive, stored);

        List<Row<AgentInfo>> agents = cluster.control().agents().list().stream()
                .filter(row -> row.value().group().equals(stored.group()))
                .toList();
        // Only the agents know of hidden members.
        List<String> hosts = Stream.concat(
                        hostsOf(listed).stream(),
                        agents.stream()
                                .flatMap(row -> Stream.ofNullable(row.value().configured()))
                                .flatMap(List::stream)
                                .map(ConfiguredMember::host))
                .distinct()
                .toList();
        List<String> empty = new ArrayList<>();
        try (Connector anonymous = cluster.connector().anonymous()) {
            greet(anonymous, hosts).forEach((host, hello) -> {
                requireEmpty(name, host, hello, end);
                empty.add(host);
            });
        }
        empty.retainAll(hostsOf(listed));

        Instant lastSeen = agents.stream()
                .filter(row -> SERVING.contains(row.value().memberState()))
                .map(Row::writtenAt)
                .reduce(end.read().instant(), Comparators::max);
        return new LostShard(
                listed,
                stored,
                end,
                empty,
                lastSeen,
                agents.stream().allMatch(row -> row.value().supports(Rebuilds.FEATURE)));
    }

    /** Its document in {@code config.shards}. */
    static BsonDocument listed(Cluster cluster, String name) {
        return cluster.config().find(Server.CONFIG, "shards", Filters.eq(name)).stream()
                .findAny()
                .orElseThrow(() -> new Refused("the cluster has no shard '" + name + "'; its shards are "
                        + Units.some(Lists.transform(cluster.shards(), Shard::name))));
    }

    public String name() {
        return stored.group().shard();
    }

    public List<String> hosts() {
        return hostsOf(listed);
    }

    /** With that many empty, the old members cannot be serving somewhere out of sight. */
    public boolean hasEmptyMajority() {
        return 2 * empty.size() > hosts().size();
    }

    public void requireEmptyMajority() {
        if (!hasEmptyMajority()) {
            throw new Refused(
                    "a majority of " + String.join(", ", hosts()) + " must be running with empty data folders, and "
                            + empty.size() + " are; start them with their usual options, and initiate nothing."
                            + " Until then, --free-only frees the other shards");
        }
    }

    void requireRetriesKnown(Instant now) {
        Instant harmless = end.read().instant().plus(SESSION_LIFETIME);
        if (!loggedSessions && now.isBefore(harmless)) {
            throw new Refused("agents of an earlier release kept the log of " + name() + ", so a client's retry could"
                    + " apply twice; rebuild it after " + harmless + ", and use --free-only until then");
        }
    }

    /** The replies of those that answer {@code hello}. */
    public static Map<String, BsonDocument> greet(Connector anonymous, List<String> hosts) {
        Map<String, BsonDocument> replies = new ConcurrentSkipListMap<>();
        Parallel.forEach(Math.max(1, hosts.size()), hosts, host -> {
            try {
                replies.put(host, anonymous.direct(host).run(Server.ADMIN, Server.command("hello"), PROBE));
            } catch (MongoException _) {
                // It is down, or gone.
            }
        });
        return replies;
    }

    /** Whether {@code hello} is from a member that has never been given a configuration, or has been removed from it. */
    public static boolean isUninitiated(BsonDocument hello) {
        return Fields.flag(hello, "isreplicaset", false) && !hello.containsKey("setName");
    }

    public static void requireEmpty(String shard, String host, BsonDocument hello, LogEnd end) {
        if (isUninitiated(hello)) {
            return;
        }
        if (!hello.containsKey("setName")) {
            throw new Refused(
                    host + " answers, and was not started with --replSet; give it the usual options of " + shard);
        }
        if (Fields.flag(hello, "isWritablePrimary", false)) {
            throw new Refused(shard + " is alive: " + host + " is its primary. If it was initiated with no data, stop"
                    + " its members, empty their data folders, and start them again");
        }
        boolean isNewer = !Fields.flag(hello, "arbiterOnly", false)
                && hello.isDocument("lastWrite")
                && !ClusterTime.of(hello.getDocument("lastWrite")
                                .getDocument("opTime")
                                .getTimestamp("ts"))
                        .isBefore(end.read());
        if (isNewer) {
            throw new Refused(host + " has survived with newer data than the store, so it is the better source; make it"
                    + " the primary of " + shard + " by a forced reconfiguration, and add the others to it");
        }
        List<String> arbiters = hello.getArray("arbiters", new BsonArray()).stream()
                .map(arbiter -> arbiter.asString().getValue())
                .toList();
        throw new Refused(host + " has survived, with older data than the store or none that it can serve; if you do"
                + " not want it, stop it and empty its data folder"
                + (arbiters.isEmpty()
                        ? ""
                        : ". Do that first for each arbiter (" + String.join(", ", arbiters)
                                + "), which would give the old configuration to every empty member"));
    }

    public static void requireSoundHistory(Archive archive, GroupView stored) {
        for (Withdrawal bad : archive.withdrawals().awaitingImage(stored)) {
            throw new Refused(
                    Refused.Kind.TIME,
                    "the stored history of " + stored.group().shard() + " is withdrawn (" + bad.reason()
                            + "); restore the whole cluster to a time that 'cutline list' shows");
        }
    }

    private static List<String> hostsOf(BsonDocument listed) {
        return Seeds.parse(Shard.of(listed).seeds()).members();
    }
}
