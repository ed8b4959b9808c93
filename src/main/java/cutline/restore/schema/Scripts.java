package cutline.restore.schema;

import com.google.common.base.Suppliers;
import cutline.bson.RawDocument;
import cutline.fold.Definitions;
import cutline.fold.Folded;
import cutline.mongo.Creatable;
import cutline.mongo.Release;
import cutline.past.CollectionAt;
import cutline.past.InsertionOrder;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.run.Cursor;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/** Brings one database's {@code system.js} to the desired state. It cannot be renamed, and so has no staging copy. */
public record Scripts(Hosts hosts, DesiredState desired, Name name, Supplier<List<BsonDocument>> stored) {
    public Scripts(Hosts hosts, DesiredState desired, Name name) {
        this(hosts, desired, name, Suppliers.memoize(() -> read(desired, name)));
    }

    /** A copy under a new name only adds to what a client may have put there meanwhile. */
    public void restore(CollectionAt source) {
        boolean isCopy = desired.scope().as() != null;
        SmallTable table = table();
        if (!isCopy) {
            uuid().filter(uuid -> !canBeEdited(uuid, source)).ifPresent(this::drop);
        }
        if (uuid().isEmpty()) {
            table.create(
                    Creatable.options(source.options(), Release.of(table.group().server())));
        }
        if (isCopy) {
            table.add(wanted());
        } else {
            table.set(wanted());
        }
        // A successor that finds an index missing makes the collection anew, which a late build then cannot reach.
        uuid().filter(uuid -> !hasIndexes(uuid, source)).ifPresent(uuid -> {
            hosts.fence().check();
            new Indexes(table.group(), name, uuid).build(indexesOf(source));
        });
    }

    public boolean areAsWanted() {
        return table().holds(wanted());
    }

    private boolean canBeEdited(UUID uuid, CollectionAt source) {
        BsonDocument options = LiveCatalog.options(table().group(), name, uuid).orElseGet(BsonDocument::new);
        return Definitions.differentOption(source.options(), options).isEmpty()
                && hasIndexes(uuid, source)
                && (!source.isCapped() || (areAsWanted() && table().read().equals(wanted())));
    }

    private boolean hasIndexes(UUID uuid, CollectionAt source) {
        return new Indexes(table().group(), name, uuid)
                .firstOtherThan(indexesOf(source))
                .isEmpty();
    }

    private static List<BsonDocument> indexesOf(CollectionAt source) {
        return source.indexes().stream()
                .filter(Indexes::isSecondary)
                .map(spec -> Indexes.portable(spec, source))
                .toList();
    }

    private void drop(UUID uuid) {
        hosts.fence().command(table().group(), List.of(FencedEdit.command("drop", name, uuid, new BsonDocument())));
    }

    private Optional<UUID> uuid() {
        return LiveCatalog.uuid(table().group(), name);
    }

    private List<BsonDocument> wanted() {
        return stored.get();
    }

    private static List<BsonDocument> read(DesiredState desired, Name name) {
        CollectionAt source = desired.scripts().get(name);
        if (source == null) {
            return List.of();
        }
        Cursor<Folded> scripts = desired.past().documents(source, source.parts().getFirst());
        return (source.keepsInsertionOrder() ? InsertionOrder.of(scripts) : scripts)
                .toList().stream()
                        .map(script -> RawDocument.of(script.bytes()).decode())
                        .toList();
    }

    private SmallTable table() {
        return new SmallTable(hosts.homeOf(name.db()), name, hosts.fence());
    }
}
