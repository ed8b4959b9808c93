package cutline.past;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.LargeValidators;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.past.PrimaryShardCatalog.Named;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Puts one collection's description together from the config group and the shards that own it. */
record Assembly(GroupsAt groups, Consumer<List<Part>> prefetch) {
    /** With {@code ids}, parts that cannot hold any of them are left out where the shard key shows it. */
    CollectionAt describe(Named named, PrimaryShardCatalog home, List<BsonValue> ids) {
        BsonDocument tracked = named.tracked();
        Routing routing = tracked == null ? groups.routing() : groups.routingOf(tracked, named.ddlStart());
        Sharding sharding = tracked == null || isUnsplittable(tracked)
                ? null
                : new Sharding(tracked, routing.chunks(tracked), routing.zones(tracked));
        List<String> owners = tracked == null
                ? List.of(home.shardOfUntracked(named))
                : owners(routing.chunks(tracked), sharding, ids);
        prefetch.accept(
                owners.stream().map(shard -> new Part(shard, named.uuid())).toList());
        ClusterTime heldSince = named.ddlStart() == null || isIntact(named, owners) ? null : named.ddlStart();
        SequencedMap<String, CatalogEntry> entries = new LinkedHashMap<>();
        List<Part> parts = new ArrayList<>();
        for (String shard : owners) {
            CatalogEntry entry = entryOn(groups.holding(heldSince), shard, named, sharding == null);
            entries.put(shard, entry);
            parts.add(new Part(shard, entry.uuid(), heldSince));
        }
        BsonDocument options = entries.values().stream()
                .filter(CatalogEntry::isExcluded)
                .findFirst()
                .orElse(entries.firstEntry().getValue())
                .options()
                .clone();
        options.remove("temp");
        SharedIndexes indexes = SharedIndexes.of(entries);
        // The clone has a validator of its own, which is given up for the shared one.
        return new CollectionAt(
                named.db(),
                named.name(),
                LargeValidators.compactIn(options),
                indexes.specs(),
                indexes.uneven(),
                sharding,
                parts);
    }

    private boolean isIntact(Named named, List<String> owners) {
        BsonDocument tracked = named.tracked();
        return (tracked == null || groups.routing().lists(tracked))
                && owners.stream()
                        .allMatch(shard ->
                                groups.catalog(shard).entry(named.uuid()).isPresent());
    }

    private static List<String> owners(ChunkTable chunks, @Nullable Sharding sharding, List<BsonValue> ids) {
        if (sharding == null
                || ids.isEmpty()
                || !sharding.key().keySet().stream().allMatch(Assembly::isInId)) {
            return chunks.shards();
        }
        Ownership ownership = new Ownership(sharding);
        return ids.stream()
                .map(id -> ownership.shardOf(
                        RawDocument.of(new BsonDocument("_id", id)).copy()))
                .distinct()
                .toList();
    }

    private static boolean isInId(String path) {
        return path.equals("_id") || path.startsWith("_id.");
    }

    /** A collection on one shard can get a new UUID there (convertToCapped does it) before the config group hears. */
    private static CatalogEntry entryOn(GroupsAt groups, String shard, Named named, boolean onOneShard) {
        GroupCatalog catalog = groups.catalog(shard);
        return catalog.entry(named.uuid())
                .or(() -> catalog.entry(named.namespace()).filter(_ -> onOneShard))
                .orElseThrow(() -> new CatalogConflict("shard " + shard + " owned part of " + named.namespace()
                        + " at that time, but had no collection with its UUID " + named.uuid()));
    }

    /** The config group lists an unsharded collection once it has been moved or unsharded. */
    private static boolean isUnsplittable(BsonDocument tracked) {
        return tracked.getBoolean("unsplittable", BsonBoolean.FALSE).getValue();
    }
}
