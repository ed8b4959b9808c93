package cutline.restore.rewind;

import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.diff.CollectionPair;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberSettings;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.CollectionAt.Sharding;
import cutline.past.GroupAt;
import cutline.restore.fence.Hosts;
import cutline.selfcheck.CatalogComparison;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A survey knows only what was logged. This asks one shard for what changes without that, and has those collections loaded. */
record UnloggedChanges(Hosts hosts, Endpoint primary, String shard, Reloads reloads) {
    private static final Logger LOG = LoggerFactory.getLogger(UnloggedChanges.class);
    private static final Duration SECONDARY_CATCHES_UP = Duration.ofSeconds(3);
    private static final Duration PRIMARY_ANSWERS = Duration.ofMinutes(5);

    /** A collection of any other database counts as missing on the server. */
    private record Compared(GroupAt group, List<String> databases) {}

    /**
     * A rolling index build changes one member at a time, outside its replica set.
     *
     * @param everyMember whether to ask the secondaries too, which may take some seconds
     */
    void findDefinitions(List<CollectionPair> kept, ClusterTime horizon, boolean everyMember) {
        List<CollectionPair> here = kept.stream()
                .filter(collection -> collection.shards().contains(shard))
                .toList();
        if (here.isEmpty()) {
            return;
        }
        Compared stored = new Compared(
                here.getFirst().present().group(shard),
                here.stream()
                        .map(collection -> collection.now().db())
                        .distinct()
                        .toList());
        // Without a snapshot, a change since the horizon passes for an unlogged one. That only costs a load.
        Map<UUID, String> differences = new HashMap<>(compareAt(horizon, primary, stored, PRIMARY_ANSWERS)
                .orElseGet(() -> compare(primary, stored, new BsonDocument())));
        if (everyMember) {
            Parallel.map(
                            Hosts.SIDE_BY_SIDE,
                            secondaries(),
                            member -> compareAt(horizon, member, stored, SECONDARY_CATCHES_UP))
                    .forEach(found -> found.ifPresent(differences::putAll));
        }
        for (CollectionPair collection : here) {
            Optional.ofNullable(differences.get(collection.uuid())).ifPresent(how -> reloads.add(collection, how));
        }
    }

    /** Routers give a shard key that is all MaxKey to the last range, but a migration of that range leaves it behind. */
    void findStrandedDocuments(List<CollectionPair> kept) {
        for (CollectionPair collection : kept) {
            Sharding then = collection.then().sharding();
            Sharding now = collection.now().sharding();
            if (then != null && now != null && ownsLastRange(then) != ownsLastRange(now)) {
                reloads.attempt(collection, () -> {
                    if (holdsHighestKey(collection, now.key())) {
                        reloads.add(collection, "a migration left a document behind whose shard key is MaxKey");
                    }
                });
            }
        }
    }

    private boolean ownsLastRange(Sharding sharding) {
        return sharding.chunks().getLast().shard().equals(shard);
    }

    private boolean holdsHighestKey(CollectionPair collection, BsonDocument key) {
        if (key.values().stream().anyMatch(BsonValue::isString)) {
            return false; // A hash is a number.
        }
        BsonDocument highest = new BsonDocument();
        key.keySet().forEach(field -> highest.put(field, new BsonMaxKey()));
        BsonDocument find = Fields.of(
                "find", collection.name().collection(),
                "collectionUUID", collection.uuid(),
                "filter", highest,
                "projection", Fields.of("_id", 1),
                "limit", 1);
        return !primary.all(collection.name().db(), find).isEmpty();
    }

    private List<Endpoint> secondaries() {
        Set<String> alike = MemberSettings.of(primary.server(), PRIMARY_ANSWERS).stream()
                .filter(member -> member.unlikeItsGroup().isEmpty())
                .map(MemberSettings::host)
                .collect(Collectors.toSet());
        return primary.run(Server.ADMIN, Server.command("replSetGetStatus")).getArray("members").stream()
                .map(BsonValue::asDocument)
                .filter(member -> Fields.text(member, "stateStr").equals("SECONDARY"))
                .map(member -> Fields.text(member, "name"))
                .filter(alike::contains)
                .map(hosts::direct)
                .toList();
    }

    /** Empty if the member does not answer, or has no snapshot of that time. */
    private static Optional<Map<UUID, String>> compareAt(
            ClusterTime time, Endpoint member, Compared stored, Duration limit) {
        try {
            return Optional.of(compare(
                    member, stored, Fields.of("readConcern", Server.snapshotAt(time), "maxTimeMS", limit.toMillis())));
        } catch (MongoException | Rejected e) {
            LOG.debug("no catalog of {}", time, e);
            return Optional.empty();
        }
    }

    private static Map<UUID, String> compare(Endpoint member, Compared stored, BsonDocument options) {
        BsonDocument list = BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        list.getArray("pipeline").add(Fields.of("$match", Fields.of("db", Fields.of("$in", stored.databases()))));
        list.putAll(options);
        CatalogComparison comparison = new CatalogComparison(stored.group());
        member.scan(
                Server.ADMIN,
                list,
                bytes -> Optional.of(new RawBsonDocument(bytes))
                        .filter(CatalogEntry::isCollection)
                        .ifPresent(comparison::add));
        return Maps.transformValues(comparison.differences(), CatalogComparison.Difference::sentence);
    }
}
