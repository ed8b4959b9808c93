package cutline.rebuild;

import com.google.common.collect.Sets;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/**
 * Works out the collections that a lost shard must have today. In its lost seconds it may have taken part in commands that
 * the other groups remember. What it did there alone is lost like any other write.
 *
 * @param before the routing when its log ends
 * @param catalogBefore gives a healthy shard's collections at that time, and {@code catalogNow} today's
 */
record MissedDefinitions(
        String shard,
        StoredRouting before,
        StoredRouting now,
        Function<String, Map<UUID, CatalogEntry>> catalogBefore,
        Function<String, Map<UUID, CatalogEntry>> catalogNow) {

    /** @throws Refused if documents came to the shard in a way that the store cannot repeat */
    Map<UUID, CatalogEntry> applyTo(List<CatalogEntry> stored) {
        requireNoDatabaseMoved();
        Map<UUID, CatalogEntry> today = new LinkedHashMap<>();
        stored.forEach(entry -> follow(entry).ifPresent(kept -> today.put(kept.uuid(), kept)));
        now.collections().forEach((uuid, listed) -> {
            if (!today.containsKey(uuid) && isNeeded(listed)) {
                today.put(uuid, created(uuid, listed));
            }
        });

        Set<String> names = new HashSet<>();
        for (CatalogEntry entry : today.values()) {
            if (!names.add(entry.namespace())) {
                throw cannotFollow(entry.namespace() + " was replaced");
            }
        }
        return today;
    }

    private void requireNoDatabaseMoved() {
        for (String db : now.databases().keySet()) {
            if (before.identityOf(db).equals(now.identityOf(db)) && isPrimary(before, db) != isPrimary(now, db)) {
                throw cannotFollow("movePrimary moved the database " + db);
            }
        }
    }

    private Optional<CatalogEntry> follow(CatalogEntry entry) {
        if (!Namespaces.isUserDatabase(entry.db())) {
            return Optional.of(entry);
        }
        CollectionAt.Sharding listed = now.collections().get(entry.uuid());
        if (listed != null) {
            if (Namespaces.isResharding(entry.namespace())) {
                throw cannotFollow(StoredRouting.nameOf(listed) + " was resharded or moved");
            }
            return Optional.of(withPeersChanges(entry, listed));
        }
        boolean isGone = entry.isTemporary()
                || Namespaces.isResharding(entry.namespace())
                || before.collections().containsKey(entry.uuid())
                || (before.identityOf(entry.db()).isPresent()
                        && !before.identityOf(entry.db()).equals(now.identityOf(entry.db())));
        return isGone ? Optional.empty() : Optional.of(entry);
    }

    /** Shards may differ on purpose, so only what has changed on another is taken over. */
    private CatalogEntry withPeersChanges(CatalogEntry own, CollectionAt.Sharding listed) {
        BsonDocument options = own.options();
        List<BsonDocument> indexes = new ArrayList<>(own.indexes());
        Optional<String> peer = peers(listed).findFirst();
        CatalogEntry then =
                peer.map(catalogBefore).map(all -> all.get(own.uuid())).orElse(null);
        CatalogEntry today =
                peer.map(catalogNow).map(all -> all.get(own.uuid())).orElse(null);
        if (then != null && today != null) {
            if (!own.isExcluded() && !withoutMark(then).equals(withoutMark(today))) {
                options = withoutMark(today);
            }
            Set<String> changed =
                    Sets.symmetricDifference(Set.copyOf(then.indexes()), Set.copyOf(today.indexes())).stream()
                            .map(CatalogEntry::indexName)
                            .collect(Collectors.toSet());
            indexes.removeIf(spec -> changed.contains(CatalogEntry.indexName(spec)));
            today.indexes().stream()
                    .filter(spec -> changed.contains(CatalogEntry.indexName(spec)))
                    .forEach(indexes::add);
        }

        Name name = StoredRouting.nameOf(listed);
        return new CatalogEntry(name.db(), name.collection(), own.uuid(), options, indexes);
    }

    /** Each shard's log says for itself whether it has left documents out. */
    private static BsonDocument withoutMark(CatalogEntry entry) {
        BsonDocument options = entry.options().clone();
        options.remove(CatalogEntry.EXCLUDED);
        return options;
    }

    private boolean isNeeded(CollectionAt.Sharding listed) {
        String db = StoredRouting.nameOf(listed).db();
        return Namespaces.isUserDatabase(db)
                && (isPrimary(now, db) || listed.chunks().shards().contains(shard));
    }

    private CatalogEntry created(UUID uuid, CollectionAt.Sharding listed) {
        Name name = StoredRouting.nameOf(listed);
        boolean isNew = !before.collections().containsKey(uuid);
        if (isNew && hadAnother(name, uuid)) {
            throw cannotFollow(name + " was resharded, moved or made again");
        }
        if (isNew && listed.config().containsKey("timeseriesFields") && isPrimary(now, name.db())) {
            throw cannotFollow("the time series " + name.visible() + " was created");
        }
        return peers(listed)
                .flatMap(peer -> Stream.ofNullable(catalogNow.apply(peer).get(uuid)))
                .findFirst()
                .orElseGet(() -> fromRouting(uuid, listed));
    }

    private boolean hadAnother(Name name, UUID uuid) {
        return before.collections().values().stream().map(StoredRouting::nameOf).anyMatch(name::equals)
                || before.primaryShard(name.db()).filter(home -> !home.equals(shard)).stream()
                        .flatMap(home -> catalogBefore.apply(home).values().stream())
                        .anyMatch(entry -> entry.namespace().equals(name.toString())
                                && !entry.uuid().equals(uuid));
    }

    /** For a collection that no other shard has. */
    private CatalogEntry fromRouting(UUID uuid, CollectionAt.Sharding listed) {
        Name name = StoredRouting.nameOf(listed);
        if (!listed.config().getDocument("defaultCollation", new BsonDocument()).isEmpty()) {
            throw cannotFollow(name + " was created with a collation");
        }
        BsonDocument id = Fields.of("v", 2, "key", Fields.of("_id", 1), "name", CatalogEntry.ID_INDEX);
        String keyName = listed.key().entrySet().stream()
                .map(field -> field.getKey() + (field.getValue().isString() ? "_hashed" : "_1"))
                .collect(Collectors.joining("_"));
        BsonDocument key = Fields.of("v", 2, "key", listed.key(), "name", keyName);
        if (listed.unique()) {
            key.put("unique", BsonBoolean.TRUE);
        }
        return new CatalogEntry(
                name.db(),
                name.collection(),
                uuid,
                new BsonDocument(),
                keyName.equals("_id_1") ? List.of(id) : List.of(id, key));
    }

    /** The healthy shards that have it, owners first. */
    private Stream<String> peers(CollectionAt.Sharding listed) {
        return Stream.concat(
                        listed.chunks().shards().stream(),
                        now.primaryShard(StoredRouting.nameOf(listed).db()).stream())
                .filter(other -> !other.equals(shard));
    }

    private boolean isPrimary(StoredRouting routing, String db) {
        return routing.primaryShard(db).equals(Optional.of(shard));
    }

    private Refused cannotFollow(String what) {
        return Rebuilds.beyondRebuild(what + " after the log of " + shard + " ends");
    }
}
