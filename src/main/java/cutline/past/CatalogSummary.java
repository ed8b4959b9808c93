package cutline.past;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.LargeValidators;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What it takes every group's catalog to find out about one time. A reader that is given it needs only the leading group,
 * for the chunks, and the groups whose documents it wants. It holds only {@link ClusterAt#soundCollections}.
 */
public record CatalogSummary(
        ClusterTime time, List<Group> groups, List<DatabaseAt> databases, List<Entry> collections, List<ViewAt> views) {
    /**
     * A {@link CollectionAt} without what grows with its chunks or shards.
     *
     * @param config its document in {@code config.collections}, if it has a shard key
     */
    public record Entry(
            String db,
            String name,
            BsonDocument options,
            List<BsonDocument> indexes,
            @Nullable List<UnevenIndex> uneven,
            @Nullable BsonDocument config,
            Part first) {
        public Entry {
            options = LargeValidators.compactIn(options);
        }

        static Entry of(CollectionAt collection) {
            Sharding sharding = collection.sharding();
            return new Entry(
                    collection.db(),
                    collection.name(),
                    collection.options(),
                    collection.indexes(),
                    collection.unevenIndexes(),
                    sharding == null ? null : sharding.config(),
                    collection.parts().getFirst());
        }

        CollectionAt expand(GroupsAt groups) {
            List<UnevenIndex> unevenIndexes = Objects.requireNonNullElse(uneven, List.of());
            if (config == null) {
                return new CollectionAt(db, name, options, indexes, unevenIndexes, null, List.of(first));
            }
            Routing routing = groups.routingOf(config, first.heldSince());
            Sharding sharding = new Sharding(config, routing.chunks(config), routing.zones(config));
            List<Part> parts = sharding.chunks().shards().stream()
                    .map(shard -> new Part(shard, first.uuid(), first.heldSince()))
                    .toList();
            return new CollectionAt(db, name, options, indexes, unevenIndexes, sharding, parts);
        }
    }

    /** What the collections' options take when each is written out, as they may share a validator in memory. */
    public long optionBytes() {
        return collections.stream()
                .mapToLong(entry -> RawDocument.of(entry.options()).length())
                .sum();
    }

    /** For a later time, if no catalog and no metadata has changed in between. */
    public CatalogSummary at(ClusterTime later) {
        return new CatalogSummary(later, groups, databases, collections, views);
    }

    /** For a reader of just these {@code collections}. */
    public static CatalogSummary of(ClusterTime time, List<Group> groups, List<CollectionAt> collections) {
        return new CatalogSummary(
                time, groups, List.of(), collections.stream().map(Entry::of).toList(), List.of());
    }

    public static CatalogSummary of(ClusterAt cluster) {
        return new CatalogSummary(
                cluster.time(),
                cluster.groups(),
                cluster.databases(),
                cluster.soundCollections().stream().map(Entry::of).toList(),
                cluster.views());
    }
}
