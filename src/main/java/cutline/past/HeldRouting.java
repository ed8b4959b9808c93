package cutline.past;

import com.google.common.base.Suppliers;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.past.GroupAt.Deleted;
import cutline.run.Cursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The routing tables of the collections that the config group has forgotten since some time, each as it was just before. The
 * server deletes a collection's own document first, and then its chunks and zone ranges.
 */
final class HeldRouting implements Routing.Tables {
    private final GroupCatalog config;
    private final ClusterTime since;
    private final Supplier<List<Deleted>> forgotten;

    HeldRouting(GroupCatalog config, ClusterTime since) {
        this.config = config;
        this.since = since;
        this.forgotten = Suppliers.memoize(
                () -> config.deletedAfter(Routing.COLLECTIONS, since).toList());
    }

    @Override
    public Cursor<RawDocument> read(String table) {
        return switch (table) {
            case Routing.COLLECTIONS -> Cursor.of(forgotten.get()).map(Deleted::document);
            case Routing.CHUNKS -> withThoseOfForgotten(table, HeldRouting::uuid, HeldRouting::uuid);
            case Routing.ZONES ->
                withThoseOfForgotten(
                        table,
                        collection -> collection.require("_id").string(),
                        range -> range.require("ns").string());
            default -> config.raw(table);
        };
    }

    /** A row that was deleted before its collection, as by a merge of chunks, stays out. */
    private <K> Cursor<RawDocument> withThoseOfForgotten(
            String table, Function<RawDocument, K> keyOfCollection, Function<RawDocument, K> keyOfRow) {
        Map<K, ClusterTime> forgottenAt = new HashMap<>();
        forgotten.get().forEach(each -> forgottenAt.put(keyOfCollection.apply(each.document()), each.time()));
        Supplier<Cursor<RawDocument>> deleted = () -> config.deletedAfter(table, since)
                .filter(row ->
                        !row.time().isBefore(forgottenAt.getOrDefault(keyOfRow.apply(row.document()), ClusterTime.MAX)))
                .map(Deleted::document);
        return Cursor.concat(List.of(() -> config.raw(table), deleted), Supplier::get);
    }

    private static UUID uuid(RawDocument document) {
        return document.require("uuid").uuid();
    }
}
