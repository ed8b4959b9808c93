package cutline.past;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** The collections that one group had at one time, and a way to read the small ones that describe the cluster. */
final class GroupCatalog {
    private final GroupAt group;
    private final Map<String, CatalogEntry> byNamespace = new HashMap<>();

    GroupCatalog(GroupAt group) {
        this.group = group;
        group.catalog().forEach(entry -> byNamespace.put(entry.namespace().intern(), entry));
    }

    Collection<CatalogEntry> entries() {
        return group.catalog();
    }

    Optional<CatalogEntry> entry(UUID uuid) {
        return group.collection(uuid);
    }

    Optional<CatalogEntry> entry(String namespace) {
        return Optional.ofNullable(byNamespace.get(namespace));
    }

    /** Empty if there is no such collection. */
    Cursor<BsonDocument> scan(String namespace) {
        return raw(namespace).map(RawDocument::decode);
    }

    Cursor<RawDocument> raw(String namespace) {
        return documents(namespace).map(folded -> RawDocument.of(folded.bytes()));
    }

    Cursor<GroupAt.Deleted> deletedAfter(String namespace, ClusterTime since) {
        return entry(namespace)
                .map(entry -> group.deletedAfter(entry.uuid(), since))
                .orElseGet(() -> Cursor.of(List.of()));
    }

    /** The server indexes these tables by itself, on every member that builds indexes at all. */
    boolean lacksServersOwnIndexes() {
        return Stream.of("admin.system.users", "admin.system.roles", "config.chunks")
                .flatMap(table -> entry(table).stream())
                .anyMatch(table -> table.indexes().size() == 1);
    }

    /** Those of time series and of staging too. */
    List<ViewAt> views(String db) {
        return scan(db + ".system.views")
                .map(definition -> ViewAt.of(db, definition))
                .toList();
    }

    /** Whether the log has the collection's creation, and has it after {@code insert}. */
    boolean isCreatedAfter(CatalogEntry entry, Position insert) {
        return group.lookup(List.of(entry.key())).toList().stream()
                .map(Folded::position)
                .anyMatch(created -> created.isLogged() && created.compareTo(insert) > 0);
    }

    boolean isEmpty(CatalogEntry entry) {
        try (Cursor<Folded> documents = documents(entry.namespace())) {
            return !documents.hasNext();
        }
    }

    Cursor<Folded> documents(String namespace) {
        return entry(namespace)
                .map(entry -> group.documents(KeyRange.of(entry.uuid())))
                .orElseGet(() -> Cursor.of(List.of()));
    }
}
