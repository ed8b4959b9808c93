package cutline.restore.rewind;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.diff.CollectionPair;
import cutline.mongo.Endpoint;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.CollectionAt.Sharding;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.Donor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps migrations and reshardings from copying documents that a rewind writes. The write block does not stop a migration.
 * {@code MetadataRestorer} allows them again, in this restore or the one that repairs it.
 */
record Migrations(Hosts hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(Migrations.class);

    /** No migration of {@code collections} commits from now on. False if a range has moved since their horizon. */
    boolean stop(List<CollectionPair> collections) {
        return hosts.shards().size() < 2
                || !Parallel.map(Hosts.SIDE_BY_SIDE, collections, this::stop).contains(false);
    }

    private boolean stop(CollectionPair collection) {
        if (collection.now().sharding() != null) {
            new Balancing(hosts).pin(collection.name(), collection.uuid());
        }
        return isUnmoved(collection);
    }

    /** Whether each range is still where it was at the horizon. */
    boolean isUnmoved(CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        return sharding == null
                || hosts.chunkVersion(collection.uuid()).getValue()
                        == sharding.chunks().version()
                || hosts.chunks(collection.uuid())
                        .filter(live -> sharding.chunks().movesTo(live).isEmpty())
                        .isPresent();
    }

    /**
     * Ends the migrations and reshardings of {@code collections} that are running. What they have copied may lack a rewrite,
     * or have been deleted by it, and they could commit once the rewind is over. Any that begin meanwhile are harmless.
     *
     * @param beforeEachTry runs before each attempt to abort them
     */
    void end(List<CollectionPair> collections, Runnable beforeEachTry) {
        if (!hosts.isSharded() || collections.isEmpty()) {
            return;
        }
        Set<BsonValue> first = running(collections).keySet();
        for (Set<BsonValue> left = first; !left.isEmpty(); ) {
            beforeEachTry.run();
            Map<BsonValue, Runnable> aborts = Maps.filterKeys(running(collections), first::contains);
            aborts.values().forEach(Runnable::run);
            left = aborts.keySet();
        }
    }

    /** How to abort each, by its id. Each is recorded before it copies anything. */
    private Map<BsonValue, Runnable> running(List<CollectionPair> collections) {
        Map<BsonValue, Runnable> aborts = new ConcurrentHashMap<>();
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, Lists.transform(hosts.dataGroups(), Donor::new), donor -> {
            for (BsonDocument migration : donor.recordsOf(Lists.transform(collections, CollectionPair::uuid))) {
                if (!migration.containsKey("decision")) {
                    aborts.put(migration.get("_id"), () -> donor.operations().forEach(donor::abort));
                }
            }
        });
        Set<Name> names = Set.copyOf(Lists.transform(collections, CollectionPair::name));
        for (BsonDocument resharding : hosts.reshardings()) {
            String namespace = Fields.text(resharding, "ns");
            if (names.contains(Name.parse(namespace))) {
                BsonDocument abort = Fields.of(abortCommand(resharding), namespace);
                aborts.put(resharding.get("_id"), () -> ask(hosts.router(), abort));
            }
        }
        return aborts;
    }

    private static String abortCommand(BsonDocument resharding) {
        return switch (resharding.isString("provenance") ? Fields.text(resharding, "provenance") : "") {
            case "moveCollection", "balancerMoveCollection" -> "abortMoveCollection";
            case "unshardCollection" -> "abortUnshardCollection";
            case "rewriteCollection" -> "abortRewriteCollection";
            default -> "abortReshardCollection";
        };
    }

    /** It may be too late, or the login may lack the privilege. The caller then waits for the end. */
    private static void ask(Endpoint server, BsonDocument abort) {
        try {
            server.run(Server.ADMIN, abort);
        } catch (Rejected refused) {
            LOG.debug("could not abort", refused);
        }
    }
}
