package cutline.rebuild;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt;
import cutline.past.GroupAt;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.jspecify.annotations.Nullable;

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
        List<ArrivedRange> arrived,
        Function<String, Map<UUID, CatalogEntry>> catalogBefore,
        Function<String, Map<UUID, CatalogEntry>> catalogNow) {

    private static final String SERIES = "timeseriesFields";
    private static final String UNSPLITTABLE = "unsplittable";

    /** @throws Refused if documents came to the shard in a way that the store cannot repeat */
    Map<UUID, CatalogEntry> applyTo(List<CatalogEntry> stored) {
        requireNoDatabaseMoved();
        Map<UUID, CatalogEntry> today = new LinkedHashMap<>();
        stored.forEach(entry -> follow(entry).ifPresent(kept -> today.put(kept.uuid(), kept)));
        requireNoneRenamedAcrossDatabases(stored);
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

    /** A drop is followed, though the copy that a client had made just before may be among the lost writes. */
    static List<String> remarksOnDrops(GroupAt logged, GroupAt rebuilt) {
        List<String> dropped = logged.catalog().stream()
                .filter(entry -> !entry.isTemporary() && Namespaces.isUserCollection(entry.db(), entry.name()))
                .filter(entry -> rebuilt.collection(entry.uuid()).isEmpty())
                .map(entry -> new Name(entry.db(), entry.name()).visible().toString())
                .sorted()
                .toList();
        return dropped.isEmpty()
                ? List.of()
                : List.of("The lost seconds dropped " + String.join(", ", dropped)
                        + ". Any copy that was made just before, as by $out, may be lost."
                        + " The store has the originals at "
                        + logged.time().describe() + ".");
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
            return Optional.of(fitted(withPeersChanges(entry, listed), listed));
        }
        boolean isGone = entry.isTemporary()
                || Namespaces.isResharding(entry.namespace())
                || (before.collections().containsKey(entry.uuid()) && !mayBeUntracked(entry))
                || (before.identityOf(entry.db()).isPresent()
                        && !before.identityOf(entry.db()).equals(now.identityOf(entry.db())));
        return isGone ? Optional.empty() : Optional.of(entry);
    }

    /** {@code untrackUnshardedCollection} looks like a drop. If it was one, that is lost like any write of this shard alone. */
    private boolean mayBeUntracked(CatalogEntry entry) {
        return isUnshardedHere(before.collections().get(entry.uuid()))
                && isPrimary(now, entry.db())
                && now.collections().values().stream()
                        .noneMatch(listed ->
                                StoredRouting.nameOf(listed).toString().equals(entry.namespace()));
    }

    /** Such a rename copies the documents under another UUID, so it looks like a drop and a new, empty collection. */
    private void requireNoneRenamedAcrossDatabases(List<CatalogEntry> stored) {
        Set<UUID> known = stored.stream().map(CatalogEntry::uuid).collect(Collectors.toSet());
        List<Name> gone = unshardedHere(before, uuid -> !now.collections().containsKey(uuid));
        for (Name made : unshardedHere(
                now, uuid -> !known.contains(uuid) && !before.collections().containsKey(uuid))) {
            for (Name source : gone) {
                if (!source.db().equals(made.db())) {
                    throw cannotFollow(source + " may have been renamed to " + made);
                }
            }
        }
    }

    private List<Name> unshardedHere(StoredRouting routing, Predicate<UUID> chosen) {
        return routing.collections().entrySet().stream()
                .filter(each -> chosen.test(each.getKey()) && isUnshardedHere(each.getValue()))
                .map(each -> StoredRouting.nameOf(each.getValue()))
                .toList();
    }

    private boolean isUnshardedHere(CollectionAt.@Nullable Sharding listed) {
        return listed != null
                && Fields.flag(listed.config(), UNSPLITTABLE, false)
                && listed.chunks().shards().contains(shard);
    }

    /** Shards may differ on purpose, so only what has changed on another is taken over. */
    private CatalogEntry withPeersChanges(CatalogEntry own, CollectionAt.Sharding listed) {
        BsonDocument options = own.options();
        List<BsonDocument> indexes = new ArrayList<>(own.indexes());
        Optional<String> peer = peers(own.uuid(), listed)
                .filter(other -> catalogNow.apply(other).containsKey(own.uuid()))
                .findFirst();
        if (peer.isPresent()) {
            CatalogEntry then = earlierOf(peer.get(), own, listed);
            CatalogEntry today =
                    Objects.requireNonNull(catalogNow.apply(peer.get()).get(own.uuid()));
            // A migration brings indexes, but leaves the options of a collection that is there.
            CatalogEntry itsEarlier = catalogBefore.apply(peer.get()).getOrDefault(own.uuid(), then);
            if (!own.isExcluded() && !withoutMark(itsEarlier).equals(withoutMark(today))) {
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

    /**
     * What the definition on {@code peer} has developed from. A shard without a range misses changes, and takes its donor's
     * indexes with its first.
     */
    private CatalogEntry earlierOf(String peer, CatalogEntry own, CollectionAt.Sharding listed) {
        List<String> owners = ownersBefore(own.uuid(), listed);
        if (!owners.contains(shard) && listed.chunks().shards().contains(shard)) {
            return own;
        }
        boolean hasJoined =
                !owners.contains(peer) && holders(own.uuid(), listed).anyMatch(peer::equals);
        return (hasJoined ? owners.stream().filter(other -> !other.equals(shard)) : Stream.of(peer))
                .flatMap(other -> Stream.ofNullable(catalogBefore.apply(other).get(own.uuid())))
                .findFirst()
                .orElse(own);
    }

    /** The routing is the only witness of a command that no other shard took part in. */
    private CatalogEntry fitted(CatalogEntry entry, CollectionAt.Sharding listed) {
        if (!listed.chunks().shards().contains(shard)) {
            return entry;
        }
        BsonDocument earlier = Optional.ofNullable(before.collections().get(entry.uuid()))
                .map(CollectionAt.Sharding::config)
                .orElseGet(BsonDocument::new);
        Predicate<String> hasChanged =
                field -> !Objects.equals(earlier.get(field), listed.config().get(field));
        Name name = StoredRouting.nameOf(listed).visible();
        if (hasChanged.test(SERIES) && !hasBucketsOf(listed, entry)) {
            throw cannotFollow("the time series " + name + " was given other buckets");
        }
        if (Fields.flag(listed.config(), UNSPLITTABLE, false)
                || Stream.of("key", "unique", UNSPLITTABLE).noneMatch(hasChanged)) {
            return entry;
        }
        KeyIndexes key = new KeyIndexes(listed);
        if (!key.isServedBy(entry) && (entry.isTimeSeries() || entry.options().containsKey("collation"))) {
            throw cannotFollow(name + ", which has buckets or a collation, got its shard key's index");
        }
        return key.fitted(entry);
    }

    private static boolean hasBucketsOf(CollectionAt.Sharding listed, CatalogEntry entry) {
        BsonDocument routed = listed.config().getDocument(SERIES, new BsonDocument());
        BsonDocument own = entry.options().getDocument("timeseries", new BsonDocument());
        String size = routed.containsKey("granularity") ? "granularity" : "bucketMaxSpanSeconds";
        return !routed.containsKey(size) || Definitions.sameValue(routed.get(size), own.get(size, BsonNull.VALUE));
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
        if (isNew && listed.config().containsKey(SERIES) && isPrimary(now, name.db())) {
            throw cannotFollow("the time series " + name.visible() + " was created");
        }
        return peers(uuid, listed)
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
        return new KeyIndexes(listed)
                .fitted(new CatalogEntry(name.db(), name.collection(), uuid, new BsonDocument(), List.of(id)));
    }

    /** The healthy shards that may have it, the best witness first: one that has owned some of it throughout. */
    private Stream<String> peers(UUID uuid, CollectionAt.Sharding listed) {
        return Streams.concat(
                        listed.chunks().shards().stream().filter(ownersBefore(uuid, listed)::contains),
                        holders(uuid, listed),
                        now.primaryShard(StoredRouting.nameOf(listed).db()).stream())
                .filter(other -> !other.equals(shard));
    }

    /** Today's owners, and then those that gave the lost shard a range, latest first. */
    private Stream<String> holders(UUID uuid, CollectionAt.Sharding listed) {
        return Stream.concat(
                listed.chunks().shards().stream(),
                arrived.stream()
                        .filter(range -> range.collection().equals(uuid))
                        .sorted(Comparator.comparing(ArrivedRange::at).reversed())
                        .map(ArrivedRange::donor));
    }

    private List<String> ownersBefore(UUID uuid, CollectionAt.Sharding listed) {
        CollectionAt.Sharding then = before.collections().get(uuid);
        return then != null
                ? then.chunks().shards()
                : before.primaryShard(StoredRouting.nameOf(listed).db()).stream()
                        .toList();
    }

    private boolean isPrimary(StoredRouting routing, String db) {
        return routing.primaryShard(db).equals(Optional.of(shard));
    }

    private Refused cannotFollow(String what) {
        return Rebuilds.cannotFollow(what, shard);
    }
}
