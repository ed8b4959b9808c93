package cutline.past;

import com.google.common.base.Preconditions;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.oplog.Namespaces;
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
    private final Routing routing = new Routing(this::raw);

    /** {@code group} may be of any time that had the same catalog and metadata. */
    GroupCatalog(GroupAt group) {
        this.group = group;
        group.catalog().forEach(entry -> byNamespace.put(entry.namespace().intern(), entry));
    }

    GroupAt source() {
        return group;
    }

    /** Of the leading group. */
    Routing routing() {
        return routing;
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

    Cursor<Folded> documents(String namespace) {
        Preconditions.checkArgument(Namespaces.isMetadata(namespace), "%s may have changed since", namespace);
        return entry(namespace)
                .map(entry -> group.documents(KeyRange.of(entry.uuid())))
                .orElseGet(() -> Cursor.of(List.of()));
    }
}
