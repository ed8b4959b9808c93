package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What the config group and each shard have under the names of a scope. A router shows only what a database's primary shard
 * has. They are not read at one moment, so another client's DDL can make them differ.
 *
 * @param tracked the collections that the config group lists
 * @param homes each database's primary shard
 * @param byShard the collections of the scope's databases, staging included. Empty for a plain replica set
 */
public record ShardCatalogs(
        Scope scope, Map<Name, UUID> tracked, Map<String, String> homes, Map<String, Map<Name, UUID>> byShard) {
    /** A shard's collection that is not the one which the cluster knows by that name. */
    public record Stray(String shard, Name name, UUID uuid) {
        public String describe() {
            return name + " on " + shard;
        }
    }

    public static ShardCatalogs read(Hosts hosts, Scope scope) {
        List<String> shards = hosts.dataShards();
        Map<String, Map<Name, UUID>> byShard = Parallel.map(
                        Hosts.GROUPS_AT_ONCE,
                        shards,
                        shard -> Map.entry(
                                shard,
                                LiveCatalog.read(hosts.shard(shard), scope::touches)
                                        .collections()))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return new ShardCatalogs(scope, tracked(hosts, scope), homes(hosts), byShard);
    }

    public static Map<String, String> homes(Hosts hosts) {
        return hosts.config("databases", new BsonDocument()).stream()
                .collect(Collectors.toMap(home -> Fields.text(home, "_id"), home -> Fields.text(home, "primary")));
    }

    static Map<Name, UUID> tracked(Hosts hosts, Scope scope) {
        Map<Name, UUID> all = hosts.config("collections", new BsonDocument()).stream()
                .collect(Collectors.toMap(
                        entry -> Name.parse(Fields.text(entry, "_id")),
                        entry -> entry.getBinary("uuid").asUuid()));
        return Map.copyOf(Maps.filterKeys(all, name -> name.ordinary() && scope.covers(name)));
    }

    /**
     * Each would fail its shard's part of a rename, which the server then repeats for ever.
     *
     * @param askEveryShard the names that are not tracked, and whose rename all shards would take part in nonetheless
     */
    public List<Stray> strays(Predicate<Name> askEveryShard) {
        List<Stray> strays = new ArrayList<>();
        byShard.forEach((shard, collections) -> collections.forEach((name, uuid) -> {
            boolean stray = tracked.containsKey(name)
                    ? !uuid.equals(tracked.get(name))
                    : name.ordinary() && scope.covers(name) && askEveryShard.test(name) && !uuid.equals(atHome(name));
            if (stray) {
                strays.add(new Stray(shard, name, uuid));
            }
        }));
        return strays;
    }

    private @Nullable UUID atHome(Name name) {
        return byShard.getOrDefault(homes.getOrDefault(name.db(), ""), Map.of()).get(name);
    }
}
