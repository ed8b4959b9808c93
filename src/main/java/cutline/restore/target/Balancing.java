package cutline.restore.target;

import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.restore.plan.Name;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Whether and how a sharded collection's ranges may move. It edits {@code config.collections}, which is all that the
 * router's commands for this do, after a round of cluster-wide coordination for each.
 */
public record Balancing(Hosts hosts) {
    private static final String TABLE = "collections";
    private static final String PERMIT = "permitMigrations";
    private static final List<String> SETTINGS = List.of("noBalance", "maxChunkSizeBytes", "enableAutoMerge", PERMIT);

    /** From now on the config group commits no migration of it, not even one that has begun. */
    public void pin(Name staging) {
        update(Fields.of("_id", staging), List.of(Fields.of("$set", Fields.of(PERMIT, false))));
    }

    public boolean isPinned(Name staging) {
        return !hosts.config(TABLE, Fields.of("_id", staging, PERMIT, false)).isEmpty();
    }

    /** {@code wanted} is the entry that the collection had at the time. */
    void restore(Name name, UUID uuid, BsonDocument wanted) {
        BsonDocument identity = Fields.of("_id", name, "uuid", uuid);
        for (BsonDocument present : hosts.config(TABLE, identity)) {
            update(
                    identity,
                    SETTINGS.stream()
                            .filter(field -> !Objects.equals(wanted.get(field), present.get(field)))
                            .map(field -> change(field, wanted))
                            .toList());
        }
    }

    private static BsonDocument change(String field, BsonDocument wanted) {
        BsonValue value = wanted.get(field);
        return value == null ? Fields.of("$unset", Fields.of(field, true)) : Fields.of("$set", Fields.of(field, value));
    }

    private void update(BsonDocument identity, List<BsonDocument> changes) {
        if (!changes.isEmpty()) {
            List<BsonDocument> updates = changes.stream()
                    .map(change -> Fields.of("q", identity, "u", change))
                    .toList();
            hosts.leading().configure(Server.CONFIG, Fields.of("update", TABLE, "updates", updates));
        }
    }
}
