package cutline.past;

import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A collection under one name at one time.
 *
 * @param group null where that is not known
 */
public record Sighting(
        ClusterTime time,
        CatalogEntry entry,
        Event event,
        @Nullable String group) {
    public static final Comparator<Sighting> BY_TIME = Comparator.comparing(Sighting::time);

    public enum Event {
        CREATED,
        SEEN,
        /** Seen while a {@code movePrimary} held its database, so that nothing else could replace it. */
        MOVING,
        DROPPED,
        /** Dropped by the rename of another to its name. A stored log shows that as a plain drop. */
        REPLACED
    }

    public Sighting(ClusterTime time, CatalogEntry entry, Event event) {
        this(time, entry, event, null);
    }

    /** For a source that shows no options and no indexes. */
    public static Sighting of(ClusterTime time, UUID collection, Name name, Event event) {
        return new Sighting(
                time, new CatalogEntry(name.db(), name.collection(), collection, new BsonDocument(), List.of()), event);
    }

    public Sighting on(String groupName) {
        return new Sighting(time, entry, event, groupName);
    }

    public UUID collection() {
        return entry.uuid();
    }

    public Name name() {
        return new Name(entry.db(), entry.name());
    }

    public boolean isOfUser() {
        return Namespaces.isUserCollection(entry.db(), entry.name());
    }
}
