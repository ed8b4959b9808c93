package cutline.restore.schema;

import com.google.common.collect.Maps;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Keeps {@code movePrimary} out of databases, which the write block does not. A <i>bar</i> is an empty staging collection that
 * every shard has and the config group does not list. Before it changes anything, a move checks that its recipient has none of
 * the collections that it would copy, and so it fails. One that had made that check already goes on, and can carry a bar off.
 * The bars go with the rest of staging. See journal/renames-together.md.
 */
public record MoveBars(Hosts hosts, Set<Name> names) {
    private static final String SUFFIX = "bar";
    private static final BsonDocument NO_WAIT = Fields.of("w", 1);

    /** That of the same restore and database as {@code staging}. */
    public static Name beside(Name staging) {
        String collection = staging.collection();
        return new Name(staging.db(), collection.substring(0, collection.lastIndexOf('.') + 1) + SUFFIX);
    }

    public static Name of(String db, String operation) {
        return new Name(db, Name.stagingPrefix(operation) + SUFFIX);
    }

    /** Returns what each shard then has of them. */
    public List<Map<Name, UUID>> place() {
        return Parallel.map(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), this::placeOn);
    }

    /** True if every bar stood while {@code noMoveRuns} was asked, and it held. No move can succeed from then on. */
    public boolean placeWhile(BooleanSupplier noMoveRuns) {
        List<Map<Name, UUID>> placed = place();
        return placed.stream().allMatch(bars -> bars.keySet().equals(names))
                && noMoveRuns.getAsBoolean()
                && placed.equals(Parallel.map(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), shard -> among(heldBy(shard))));
    }

    /** A late bar would keep moves out until the next restore. So each begins under a harmless name, which tidying drops. */
    private Map<Name, UUID> placeOn(Endpoint shard) {
        Map<Name, UUID> held = among(heldBy(shard));
        List<Name> missing =
                names.stream().filter(bar -> !held.containsKey(bar)).toList();
        if (missing.isEmpty()) {
            return held;
        }
        String ending = "-" + UUID.randomUUID();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                missing,
                bar -> shard.changeUnlessDone(
                        bar.db(),
                        Fields.of("create", bar.collection() + ending, "writeConcern", NO_WAIT),
                        ErrorCodes.NAMESPACE_EXISTS));
        hosts.fence().check();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                missing,
                bar -> shard.changeUnlessDone(
                        Server.ADMIN,
                        Fields.of("renameCollection", bar + ending, "to", bar, "writeConcern", NO_WAIT),
                        ErrorCodes.NAMESPACE_NOT_FOUND,
                        ErrorCodes.NAMESPACE_EXISTS));
        return among(heldBy(shard));
    }

    private Map<Name, UUID> among(Map<Name, UUID> collections) {
        return Map.copyOf(Maps.filterKeys(collections, names::contains));
    }

    private Map<Name, UUID> heldBy(Endpoint shard) {
        Set<String> databases = names.stream().map(Name::db).collect(Collectors.toSet());
        return LiveCatalog.read(shard, databases::contains).collections();
    }
}
