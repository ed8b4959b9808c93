package cutline.restore.target;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.CollectionAt.Zone;
import cutline.past.ShardAt;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Name;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Crew;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/** Everything in a blueprint other than documents and indexes. Each step looks at what is there, and can be repeated. */
public final class Furnishing {
    private final Assignment job;
    private final Hosts hosts;
    private final Blueprint blueprint;

    public Furnishing(Assignment job) {
        this.job = job;
        this.hosts = job.hosts();
        this.blueprint = job.blueprint();
    }

    /** Before the swaps: frees the names that views have taken since. */
    public void vacate(Crew crew) {
        views(crew).removeSurplus();
    }

    /** After the swaps: views, stored scripts, zones, balancing, accounts if asked for, and last of all expiry. */
    public void furnish(Crew crew) {
        createDatabases();
        Views views = views(crew);
        views.define();
        Map<Name, UUID> live = job.target().collections(blueprint.scope()::touches);
        crew.check(); // A listing from after the restore's end would name what clients have made since.
        restoreScripts(crew);
        dropUnusedSystemTables(live, views.wantedNames());
        if (job.request().users()) {
            new Accounts(hosts, crew::check).restore(blueprint.past());
        }
        addShardsToZones();
        crew.check();
        Expiry expiry = new Expiry(hosts, job.site().control());
        Parallel.forEach(Hosts.SIDE_BY_SIDE, blueprint.collections(), collection -> {
            UUID uuid = live.get(collection.name());
            if (uuid != null) {
                if (collection.isSharded()) {
                    restoreBalancing(collection, uuid);
                }
                expiry.settle(collection, uuid, job.request().keepTtlPaused());
            }
        });
    }

    /** A database that holds nothing is not listed, so this changes nothing that clients see. */
    public void createDatabases() {
        if (hosts.isSharded()) {
            Parallel.forEach(Hosts.SIDE_BY_SIDE, blueprint.primaryShards().entrySet(), database -> {
                if (hosts.primaryShard(database.getKey()).isEmpty()) {
                    BsonDocument create =
                            Fields.of("enableSharding", database.getKey(), "primaryShard", database.getValue());
                    Rejected.unless(() -> hosts.router().change(Server.ADMIN, create), ErrorCodes.NAMESPACE_EXISTS);
                }
            });
        }
    }

    public List<String> remarks() {
        long expiring = blueprint.collections().stream()
                .filter(collection -> !Expiry.rulesOf(collection.source()).isEmpty())
                .count();
        if (expiring == 0) {
            return List.of();
        }
        String collections = Units.count(expiring, "collection");
        return List.of(
                job.request().keepTtlPaused()
                        ? "TTL expiry is paused on " + collections + " until you run 'cutline resume-ttl'."
                        : "TTL expiry has resumed on " + collections
                                + ": documents that are past their time go within a minute.");
    }

    private Views views(Crew crew) {
        return new Views(hosts, blueprint, job.operation(), crew::check);
    }

    private void restoreScripts(Crew crew) {
        for (Name name : blueprint.scripts().keySet()) {
            new SmallTable(hosts.homeOf(name.db()), name, crew::check).set(scripts(blueprint, name));
        }
    }

    /** What one database's {@code system.js} must hold. */
    static List<BsonDocument> scripts(Blueprint blueprint, Name name) {
        CollectionAt source = blueprint.scripts().get(name);
        if (source == null) {
            return List.of();
        }
        return blueprint.past().documents(source, source.parts().getFirst()).toList().stream()
                .map(script -> RawDocument.of(script.bytes()).decode())
                .toList();
    }

    /** Even an empty one would keep a database that did not exist in the list of databases. */
    private void dropUnusedSystemTables(Map<Name, UUID> live, Set<Name> views) {
        Set<String> withViews = views.stream().map(Name::db).collect(Collectors.toSet());
        live.forEach((name, uuid) -> {
            boolean unused = name.collection().equals(Views.TABLE)
                    ? !withViews.contains(name.db())
                    : name.collection().equals(Blueprint.SCRIPTS)
                            && !blueprint.scripts().containsKey(name);
            if (unused && blueprint.scope().covers(name)) {
                job.target().drop(name, uuid);
            }
        });
    }

    private void addShardsToZones() {
        Set<String> used = blueprint.collections().stream()
                .filter(Planned::isSharded)
                .flatMap(collection -> sharding(collection.source()).zones().stream())
                .map(Zone::name)
                .collect(Collectors.toSet());
        Multimap<String, String> joining = ArrayListMultimap.create();
        for (ShardAt shard : blueprint.past().shards()) {
            shard.zones().stream()
                    .filter(used::contains)
                    .forEach(zone -> joining.put(blueprint.placement().targetOf(shard.name()), zone));
        }
        new Zones(hosts).addShards(joining);
    }

    private void restoreBalancing(Planned collection, UUID uuid) {
        Sharding wanted = sharding(collection.source());
        new Zones(hosts).set(collection.name(), wanted.zones());
        new Balancing(hosts).restore(collection.name(), uuid, wanted.config());
    }

    private static Sharding sharding(CollectionAt collection) {
        return Objects.requireNonNull(collection.sharding());
    }
}
