package cutline.rebuild.config;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Access;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import cutline.mongo.Seeds;
import cutline.mongo.ServerErrors;
import cutline.mongo.Shard;
import cutline.past.FeatureVersions;
import cutline.rebuild.LogEnd;
import cutline.rebuild.LostShard;
import cutline.rebuild.Rebuilds;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Every shard that the store lists, and what they show of whether the config group is lost. */
final class Survivors {
    private static final int AT_ONCE = 16;
    private static final String FEATURES = "featureCompatibilityVersion";

    private final Connector connector;
    private final LostConfig lost;
    private final List<LiveShard> shards;

    Survivors(Connector connector, LostConfig lost) {
        this.connector = connector;
        this.lost = lost;
        this.shards = lost.shards().stream()
                .map(shard -> new LiveShard(shard.name(), new Endpoint(connector.primary(shard.seeds()), () -> {})))
                .toList();
        if (shards.isEmpty()) {
            throw new Refused("the cluster had no shard, so start a new config group");
        }
    }

    <T> List<T> fromEach(Function<LiveShard, T> ask) {
        return Parallel.map(AT_ONCE, shards, ask);
    }

    boolean demandLogins() {
        return connector.logsIn();
    }

    LiveShard any() {
        return shards.getFirst();
    }

    /** A write proves each primary. It is later than any time that has reached a shard. */
    ClusterTime now() {
        return fromEach(Survivors::commit).stream().reduce(ClusterTime.MIN, ClusterTime::max);
    }

    /** The latest of the config group's times that the store or any shard has. */
    ClusterTime lastSign() {
        return fromEach(LiveShard::configTime).stream().reduce(lost.last().time(), ClusterTime::max);
    }

    /** Where the shards look for the config group. */
    List<String> configHosts() {
        List<Seeds> known = fromEach(shard -> shard.configSeeds().orElseThrow(() -> stranger(shard)));
        return known.stream()
                .flatMap(seeds -> seeds.members().stream())
                .distinct()
                .sorted()
                .toList();
    }

    void requireNoMemberAnswers() {
        List<String> hosts = Stream.concat(configHosts().stream(), lost.members().stream())
                .distinct()
                .toList();
        LogEnd end = new LogEnd(lost.last().time(), lost.last().time());
        try (Connector anonymous = connector.anonymous()) {
            LostShard.greet(anonymous, hosts)
                    .forEach((host, hello) -> LostShard.requireEmpty("the config group", host, hello, end));
        }
    }

    /** The store must list just the cluster's shards, at the cluster's version. */
    void requireSameCluster() {
        BsonDocument version = lost.table("config.version").getFirst();
        Optional<BsonDocument> features = lost.table(FeatureVersions.COLLECTION).stream()
                .filter(row -> Fields.text(row, "_id").equals(FEATURES))
                .findAny();
        Set<String> listed = Stream.concat(lost.shards().stream().map(Shard::name), Stream.of(Group.CONFIG_SHARD))
                .collect(Collectors.toSet());
        Parallel.forEach(AT_ONCE, shards, shard -> {
            BsonDocument identity = shard.versionRow("shardIdentity").orElseThrow(() -> stranger(shard));
            if (!identity.getObjectId("clusterId").equals(version.getObjectId("clusterId"))
                    || !Fields.text(identity, "shardName").equals(shard.name())) {
                throw stranger(shard);
            }
            if (!shard.versionRow(FEATURES).equals(features)) {
                throw Rebuilds.beyondRebuild("the feature compatibility version was being changed");
            }
            Set<String> known = shard.knownShards();
            // One that has restarted since knows of none.
            Set<String> changed = known.contains(shard.name()) ? Sets.symmetricDifference(known, listed) : Set.of();
            if (!changed.isEmpty()) {
                throw Rebuilds.beyondRebuild(
                        Units.some(changed) + " was being added to the cluster or removed from it");
            }
        });
    }

    private static ClusterTime commit(LiveShard shard) {
        Refused wrongLogin = new Refused(shard.name() + " needs another login; put the agents' login in --cluster");
        try {
            if (!Access.BACKUP.isHeldOn(shard.primary().server())) {
                throw wrongLogin;
            }
            return shard.primary().awaitMajority();
        } catch (MongoException e) {
            if (ServerErrors.isRefusedLogin(e)) {
                throw wrongLogin;
            }
            throw new Refused(shard.name() + " cannot commit a write either; a rebuild needs every shard");
        }
    }

    private static Refused stranger(LiveShard shard) {
        return new Refused(
                "the servers at the address of " + shard.name() + " are not that shard of the stored cluster");
    }
}
