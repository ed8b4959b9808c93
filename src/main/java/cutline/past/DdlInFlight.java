package cutline.past;

import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.oplog.Namespaces;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The drops, renames and creations that one primary shard was in the middle of. They change the groups one after another, so once
 * one has passed its point of no return it is shown as finished, and until then as not begun.
 */
final class DdlInFlight {
    /** Before these phases a rename has changed nothing, and after them everything. Both names are locked meanwhile. */
    private static final Set<String> RENAMING = Set.of("blockCRUDAndRename", "renameMetadata");

    private final Set<UUID> incomplete = new HashSet<>();
    private final Map<String, String> renamedTo = new HashMap<>();
    private final Map<String, UUID> renamedInto = new HashMap<>();
    private final Map<String, String> dataShards = new HashMap<>();
    private final Map<String, BsonDocument> droppedDatabases = new HashMap<>();
    private final Map<String, String> commands = new HashMap<>();

    DdlInFlight(GroupCatalog primary) {
        for (Folded stored :
                primary.documents("config.system.sharding_ddl_coordinators").toList()) {
            BsonDocument coordinator = RawDocument.of(stored.bytes()).decode();
            BsonDocument id = coordinator.getDocument("_id");
            String operation = id.getString("operationType").getValue(); // Such as dropCollection_V2.
            String namespace = id.getString("namespace").getValue();
            String phase = coordinator.getString("phase", new BsonString("")).getValue();
            String command = operation.replaceFirst("_V\\d+$", "");
            commands.put(namespace, command);
            if (coordinator.isString("to")) {
                commands.put(coordinator.getString("to").getValue(), command);
            }
            if (operation.startsWith("dropCollection") && coordinator.isDocument("collInfo")) {
                incomplete.add(Routing.uuid(coordinator.getDocument("collInfo")));
            } else if (operation.startsWith("dropDatabase") && phase.equals("drop")) {
                droppedDatabases.put(namespace, coordinator);
            } else if (operation.startsWith("renameCollection") && RENAMING.contains(phase)) {
                addRename(namespace, coordinator.getString("to").getValue(), primary);
            } else if (operation.startsWith("convertToCapped") && coordinator.isString("dataShard")) {
                dataShards.put(namespace, coordinator.getString("dataShard").getValue());
            } else if (operation.startsWith("createCollection") && !Fields.flag(coordinator, "unsplittable", false)) {
                addCreation(namespace, stored.position(), primary);
            }
        }
    }

    /** The command, of whatever kind, that had hold of a collection or of its database. */
    Optional<String> commandOn(String db, String collection) {
        String visible = db + "." + collection.replaceFirst("^" + Pattern.quote(Namespaces.BUCKETS_PREFIX), "");
        return Stream.of(db + "." + collection, visible, db)
                .flatMap(name -> Stream.ofNullable(commands.get(name)))
                .findFirst();
    }

    /** Whether a local collection that the config group does not list is the remains or the start of a sharded one. */
    boolean isIncomplete(UUID collection) {
        return incomplete.contains(collection);
    }

    /** Whether the collection is losing its name to another. */
    boolean isReplaced(String namespace, UUID collection) {
        return !renamedInto.getOrDefault(namespace, collection).equals(collection);
    }

    /** Whether the collection is getting, or has just got, a new name. */
    boolean isRenamed(UUID collection) {
        return renamedInto.containsValue(collection);
    }

    /** Where a moved collection is while it becomes capped, when the config group forgets it for a moment. */
    Optional<String> dataShard(String namespace) {
        return Optional.ofNullable(dataShards.get(namespace));
    }

    String finalNamespace(String namespace) {
        return renamedTo.getOrDefault(namespace, namespace);
    }

    /** {@code database} is from {@code config.databases}. Its name may have been taken again since the drop began. */
    boolean isDropped(BsonDocument database) {
        BsonDocument coordinator =
                droppedDatabases.get(database.getString("_id").getValue());
        if (coordinator == null) {
            return false;
        }
        BsonDocument version = database.getDocument("version");
        return Routing.uuid(coordinator.getDocument("databaseVersion", version)).equals(Routing.uuid(version));
    }

    /** {@code shardCollection} first makes an unsharded collection if there is none. One that a client has written to stays. */
    private void addCreation(String namespace, Position begun, GroupCatalog primary) {
        primary.entry(namespace)
                .or(() -> primary.entry(namespace.replaceFirst("\\.", "." + Namespaces.BUCKETS_PREFIX)))
                .filter(entry -> primary.isCreatedAfter(entry, begun) && primary.isEmpty(entry))
                .ifPresent(entry -> incomplete.add(entry.uuid()));
    }

    /** The primary shard holds the source under one name or the other. Across databases, the UUID changes with it. */
    private void addRename(String from, String to, GroupCatalog primary) {
        renamedTo.put(from, to);
        primary.entry(from).or(() -> primary.entry(to)).ifPresent(source -> renamedInto.put(to, source.uuid()));
    }
}
