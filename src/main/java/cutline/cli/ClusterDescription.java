package cutline.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.control.Settings;
import cutline.fold.CatalogEntry;
import cutline.owner.StoredSettings;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.past.CollectionAt.Zone;
import cutline.past.Name;
import cutline.past.ViewAt;
import cutline.restore.deferred.LackingIndexes;
import cutline.restore.preview.DocumentCounts;
import cutline.restore.preview.DocumentCounts.Count;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** What {@code describe} prints. It has the names of users, and never their credentials. */
final class ClusterDescription {
    private final ClusterAt cluster;
    private final Map<Name, CollectionAt> collections;
    private final Map<Name, Count> counts;
    private final AtomicLongMap<String> shardBytes = AtomicLongMap.create();
    private final List<String> views;
    private final List<String> users;
    private final @Nullable SavedSettings settings;

    ClusterDescription(ArchiveView view, ClusterTime time, StoreAddress address) {
        cluster = ClusterAt.of(view, time).withCatalogsRead();
        collections = Maps.uniqueIndex(
                Lists.transform(cluster.collections(), LackingIndexes.at(cluster, view.store())::addTo),
                each -> new Name(each.db(), each.name()));
        counts = DocumentCounts.of(cluster, collections);
        counts.forEach((name, count) -> count.bytesByShard().forEach(shardBytes::addAndGet));
        views = cluster.views().stream().map(ViewAt::namespace).toList();
        users = cluster.users(cluster.groups().getFirst().shard()).stream()
                .map(user -> Fields.text(user, "db") + "." + Fields.text(user, "user"))
                .toList();
        Archive archive = new Archive(view.store());
        settings = new StoredSettings(archive)
                .read()
                .map(noted -> new SavedSettings(
                        noted.goals(),
                        new Settings(address, noted.schedule(), noted.retain(), true, null),
                        noted.rules()
                                .storing(
                                        view.kept().policy(),
                                        archive.exclusions().read().names()),
                        view.kept()))
                .orElse(null);
    }

    BsonDocument json() {
        // spotless:off
        return Json.object(
                "time", cluster.time(),
                "mongodb", cluster.version(),
                "sharded", cluster.isSharded(),
                "shards", cluster.shards().stream()
                        .map(shard -> Json.object("name", shard.name(), "bytes", shardBytes.get(shard.name()), "zones", shard.zones()))
                        .toList(),
                "collections", collections.entrySet().stream().map(each -> json(each.getKey(), each.getValue())).toList(),
                "views", views,
                "users", users,
                "settings", settings == null ? null : settings.json());
        // spotless:on
    }

    private BsonDocument json(Name name, CollectionAt collection) {
        Count count = requireNonNull(counts.get(name));
        // spotless:off
        return Json.object(
                "name", name.visible(),
                "documents", count.documents(),
                "bytes", count.bytes(),
                "estimated", count.estimated(),
                "timeSeries", collection.isTimeSeries(),
                "shardKey", sharding(collection).map(Sharding::key).orElse(null),
                "zones", zones(collection).stream()
                        .map(zone -> Json.object("name", zone.name(), "min", zone.min(), "max", zone.max()))
                        .toList(),
                "indexes", collection.indexesAnywhere());
        // spotless:on
    }

    String text() {
        Columns shards = new Columns().row(cluster.isSharded() ? "SHARD" : "REPLICA SET", "SIZE", "ZONES");
        cluster.shards()
                .forEach(shard -> shards.row(
                        shard.name(), Units.bytes(shardBytes.get(shard.name())), String.join(", ", shard.zones())));
        return "MongoDB %s, at %s. Sizes are of uncompressed documents.\n\n%s\n%s\nViews: %s\nUsers: %s\nSettings: %s"
                .formatted(
                        cluster.version(),
                        cluster.time().describe(),
                        shards,
                        collectionTable(),
                        names(views),
                        names(users),
                        settings == null ? "the store has no note of them" : settings.describe("\n"));
    }

    private Columns collectionTable() {
        Columns table = new Columns().row("COLLECTION", "DOCUMENTS", "SIZE", "SHARD KEY", "ZONES", "INDEXES");
        collections.forEach((name, collection) -> {
            Count count = requireNonNull(counts.get(name));
            table.row(
                    name.visible(),
                    (count.estimated() ? "about " : "")
                            + count.documents()
                            + (collection.isTimeSeries() ? " buckets" : ""),
                    Units.bytes(count.bytes()),
                    sharding(collection)
                            .map(sharding -> sharding.key().toJson())
                            .orElse(""),
                    zones(collection).stream().map(Zone::name).distinct().collect(Collectors.joining(", ")),
                    collection.indexesAnywhere().stream()
                            .map(CatalogEntry::indexName)
                            .collect(Collectors.joining(", ")));
        });
        return table;
    }

    private static String names(List<String> names) {
        return names.isEmpty() ? "none" : Columns.printable(String.join(", ", names));
    }

    private static List<Zone> zones(CollectionAt collection) {
        return sharding(collection).map(Sharding::zones).orElse(List.of());
    }

    private static Optional<Sharding> sharding(CollectionAt collection) {
        return Optional.ofNullable(collection.sharding());
    }
}
