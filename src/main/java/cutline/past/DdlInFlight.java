package cutline.past;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * The drops and renames that one primary shard was in the middle of. They change the groups one after another, so once
 * one has passed its point of no return it is shown as finished, and until then as not begun.
 */
final class DdlInFlight {
    private static final Set<String> RENAME_DECIDED =
            Set.of("blockCrudAndRename", "renameMetadata", "unblockCRUD", "setResponse");

    private final Set<UUID> dropping = new HashSet<>();
    private final Set<UUID> replaced = new HashSet<>();
    private final Map<UUID, String> renamedTo = new HashMap<>();
    private final Map<String, BsonDocument> droppedDatabases = new HashMap<>();

    /** {@code coordinators} are the documents of {@code config.system.sharding_ddl_coordinators}. */
    DdlInFlight(List<BsonDocument> coordinators) {
        for (BsonDocument coordinator : coordinators) {
            BsonDocument id = coordinator.getDocument("_id");
            String operation = id.getString("operationType").getValue(); // Such as dropCollection_V2.
            String phase = coordinator.getString("phase", new BsonString("")).getValue();
            if (operation.startsWith("dropCollection")) {
                uuid(coordinator.getDocument("collInfo", new BsonDocument()), "uuid")
                        .ifPresent(dropping::add);
            } else if (operation.startsWith("dropDatabase") && phase.equals("drop")) {
                droppedDatabases.put(id.getString("namespace").getValue(), coordinator);
            } else if (operation.startsWith("renameCollection") && RENAME_DECIDED.contains(phase)) {
                addRename(coordinator);
            }
        }
    }

    /** Whether a local collection that the config group does not list is the remains of a sharded one. */
    boolean isRemnant(UUID collection) {
        return dropping.contains(collection);
    }

    boolean isReplaced(UUID collection) {
        return replaced.contains(collection);
    }

    Optional<String> newNamespace(UUID collection) {
        return Optional.ofNullable(renamedTo.get(collection));
    }

    /** {@code database} is from {@code config.databases}. Its name may have been taken again since the drop began. */
    boolean isDropped(BsonDocument database) {
        BsonDocument coordinator =
                droppedDatabases.get(database.getString("_id").getValue());
        if (coordinator == null) {
            return false;
        }
        BsonDocument version = database.getDocument("version");
        return uuid(coordinator.getDocument("databaseVersion", version), "uuid").equals(uuid(version, "uuid"));
    }

    private void addRename(BsonDocument coordinator) {
        Optional<UUID> source = uuid(coordinator, "sourceUUID");
        source.ifPresent(uuid -> renamedTo.put(uuid, coordinator.getString("to").getValue()));
        uuid(coordinator, "targetUUID")
                .filter(target -> !source.equals(Optional.of(target)))
                .ifPresent(replaced::add);
    }

    private static Optional<UUID> uuid(BsonDocument document, String field) {
        return Optional.ofNullable(document.get(field))
                .filter(BsonValue::isBinary)
                .map(value -> value.asBinary().asUuid());
    }
}
