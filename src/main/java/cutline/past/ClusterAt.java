package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as its users saw it at one time, from the store alone: no orphans, no temporary collections, no DDL
 * half done, and no document that has been erased since. It reads only what it is asked for, and threads may share it.
 */
public final class ClusterAt {
    /** One of the answers of {@link #ddlInFlight}. */
    public static final String DROP_DATABASE = "dropDatabase";

    private static final int IDS_IN_A_LOOKUP = 256;

    private final GroupsAt groups;
    private final Listing listing;
    private final @Nullable CatalogSummary summary;
    private final MissingViews missingViews;
    private final Cache<Sharding, Ownership> ownerships =
            CacheBuilder.newBuilder().weakKeys().build();
    private final Supplier<List<Erasure>> erasures;
    private final boolean givesErased;
    private final @Nullable ArchiveView source;
    private final Map<UUID, ErasedDocuments> erased = new ConcurrentHashMap<>();
    private final Map<Part, List<BsonDocument>> leftOut = new ConcurrentHashMap<>();

    /** The leading group comes first. */
    ClusterAt(ClusterTime time, List<Group> groups, GroupStates states) {
        this(time, groups, states, null);
    }

    ClusterAt(ClusterTime time, List<Group> groups, GroupStates states, @Nullable CatalogSummary summary) {
        this(new GroupsAt(time, groups, states), summary);
    }

    private ClusterAt(GroupsAt groups, @Nullable CatalogSummary summary) {
        this(new Listing(groups, _ -> true), summary);
    }

    private ClusterAt(Listing listing, @Nullable CatalogSummary summary) {
        this.groups = listing.groups();
        this.listing = listing;
        this.missingViews = new MissingViews(this.groups);
        this.summary = summary;
        this.erasures = List::of;
        this.givesErased = false;
        this.source = null;
    }

    private ClusterAt(
            ClusterAt whole, @Nullable ArchiveView source, Supplier<List<Erasure>> erasures, boolean givesErased) {
        this.source = source;
        this.groups = whole.groups;
        this.listing = whole.listing;
        this.summary = whole.summary;
        this.missingViews = whole.missingViews;
        this.erasures = erasures;
        this.givesErased = givesErased;
    }

    /** Refuses a time that cannot be restored. */
    public static ClusterAt of(ArchiveView view, ClusterTime time) {
        return of(view, time, new RunReader(view.store()));
    }

    /** For a caller that looks at several times, so that they share {@code reader}'s cache. */
    public static ClusterAt of(ArchiveView view, ClusterTime time, RunReader reader) {
        return checked(view, time, soundlyStored(view, time, reader)).heeding(view);
    }

    static GroupStates soundlyStored(ArchiveView view, ClusterTime time, RunReader reader) {
        return stored(view, time, reader, since -> isSound(view, new Span(since, time)));
    }

    /** For a caller that takes it for the live cluster. What a DDL command under way has dropped so far is gone. */
    public static ClusterAt asOnServers(ArchiveView view, ClusterTime time, RunReader reader) {
        return checked(view, time, stored(view, time, reader, _ -> false));
    }

    /** The same with only the databases and {@link #soundCollections} that lie wholly in {@code groups}, which must cover the time. */
    public static ClusterAt asOnServers(ArchiveView view, ClusterTime time, List<Group> groups, RunReader reader) {
        return new ClusterAt(GroupsAt.only(time, groups, stored(view, time, reader, _ -> false)), null);
    }

    private static ClusterAt checked(ArchiveView view, ClusterTime time, GroupStates states) {
        return new ClusterAt(
                time, view.groupsAt(time).stream().map(GroupView::group).toList(), states);
    }

    /** Takes {@code summary}'s word for what existed, and that its time can be restored. */
    public static ClusterAt of(ArchiveView view, CatalogSummary summary, RunReader reader) {
        return new ClusterAt(summary.time(), summary.groups(), stored(view, summary.time(), reader, _ -> true), summary)
                .heeding(view);
    }

    /** For a reader of catalogs alone: the sound collections and the views of some databases, described once. */
    public ClusterAt catalogsOf(Predicate<String> databases) {
        Listing some = new Listing(groups, databases);
        return new ClusterAt(some, CatalogSummary.of(new ClusterAt(some, null)));
    }

    /** For a reader that follows the cluster through time. It only saves work. */
    public ClusterAt reusingCatalogsOf(ClusterAt earlier) {
        groups.reuse(earlier.groups);
        return this;
    }

    /** A reader of catalogs alone never lists them. */
    private ClusterAt heeding(ArchiveView view) {
        return new ClusterAt(
                this,
                view,
                Suppliers.memoize(() -> new Archive(view.store()).erasures().from(time())),
                false);
    }

    private static GroupStates stored(
            ArchiveView view, ClusterTime time, RunReader reader, Predicate<ClusterTime> mayHoldSince) {
        return new GroupStates.Stored(time, group -> view.group(group.id()).orElseThrow(), reader, mayHoldSince);
    }

    /** A copy that ends within the span may have mended a history that was wrong at its start. */
    private static boolean isSound(ArchiveView view, Span span) {
        return view.withdrawnOnRecord().stream()
                .noneMatch(each -> each.cause() != null && each.contains(span.from()) && !each.contains(span.to()));
    }

    /** Every state of every group's catalog from {@code since} on, as far as the store has them, and perhaps some before. */
    Stream<Sighting> sightingsSince(ClusterTime since) {
        return groups.all().stream()
                .flatMap(group -> groups.sightingsSince(group, since).stream().map(seen -> seen.on(group.name())));
    }

    /** The same with these erasures in place of the store's. Only {@link #group} still gives their documents. */
    public ClusterAt leavingOut(List<Erasure> newErasures) {
        return new ClusterAt(this, source, () -> newErasures, false);
    }

    /** For a reader that says how many it left out, which must then ask {@link #erasedFrom}, or that shows nothing. */
    public ClusterAt withErased() {
        return new ClusterAt(this, source, erasures, true);
    }

    /** What is left out of {@code collection}, whether or not it was there then. */
    public ErasedDocuments erasedFrom(CollectionAt collection) {
        return erased.computeIfAbsent(
                collection.uuid(),
                uuid -> ErasedDocuments.among(erasures.get(), collection.namespace(), uuid, time(), time()));
    }

    /** How many documents are left out of all collections, at most. */
    public long erasedIds() {
        return erasures.get().stream()
                .mapToLong(erasure -> erasure.ids().size())
                .sum();
    }

    /** The ids of those that were there, each as {@code {_id: value}}. It looks every erased id up in every part. */
    public List<BsonDocument> leftOutOf(CollectionAt collection) {
        return leftOutOf(collection, collection.parts());
    }

    public List<BsonDocument> leftOutOf(CollectionAt collection, List<Part> parts) {
        return erasedFrom(collection).isEmpty() || parts.isEmpty()
                ? List.of()
                : Parallel.flatMap(parts.size(), parts, part -> leftOutOf(collection, part))
                        .toList();
    }

    private List<BsonDocument> leftOutOf(CollectionAt collection, Part part) {
        List<BsonDocument> ids = leftOut.get(part);
        if (ids == null) {
            ClusterAt whole = withErased();
            ids = Lists.partition(erasedFrom(collection).ids(), IDS_IN_A_LOOKUP).stream()
                    .map(some -> part.keys(Lists.transform(some, id -> id.get("_id", BsonNull.VALUE))))
                    .flatMap(keys -> whole.lookup(collection, part, keys).toList().stream())
                    .map(document -> RawDocument.of(Ids.only(document.bytes())).decode())
                    .toList();
            leftOut.put(part, ids);
        }
        return ids;
    }

    @Nullable
    ArchiveView source() {
        return source;
    }

    public ClusterTime time() {
        return groups.time();
    }

    /** If a partial restore was at work at this time, the cluster as that found it. */
    public Optional<ClusterAt> beforePartialRestore() {
        return Optional.ofNullable(source)
                .flatMap(view ->
                        view.beforePartialRestoreAt(time()).map(before -> of(view.ignoringWithdrawals(), before)));
    }

    public boolean isSharded() {
        return groups.isSharded();
    }

    /** The source's feature compatibility version, such as {@code 8.0}. Part-way through a change, the higher one. */
    public String version() {
        return FeatureVersions.among(groups.leadingCatalog().scan(FeatureVersions.COLLECTION).toList().stream())
                .orElseThrow(() -> new Failure("the store does not say which MongoDB version it came from"));
    }

    /** Every group that counts, the leading one first. Other methods name a group by its {@link Group#shard}. */
    public List<Group> groups() {
        return groups.all();
    }

    /** Where to read {@code part}, orphans and all. Its shard's own state may have lost it already. */
    public GroupAt group(Part part) {
        return groups.stateHolding(part.shard(), part.uuid(), part.heldSince());
    }

    /** One group's own state, orphans and all. */
    public GroupAt group(String shard) {
        return groups.state(shard);
    }

    /** How one shard defined its part of a collection. */
    public Optional<CatalogEntry> definitionOn(String shard, UUID collection) {
        return groups.catalog(shard).entry(collection);
    }

    Optional<GroupAt> groupAMomentLater(String shard) {
        return groups.momentLater(shard);
    }

    /**
     * Whether the image of {@code shard} came from a member that builds no indexes, as release 0.1.0 allowed. That shows only
     * in a group that has users or roles, and in the config group.
     */
    public boolean wasCopiedWithoutIndexes(String shard) {
        return groups.catalog(shard).lacksServersOwnIndexes();
    }

    /** Whether the balancer was on, and had shards to move ranges between. */
    public boolean isBalancing() {
        return shards().size() > 1
                && groups.leadingCatalog().scan("config.settings").toList().stream()
                        .filter(setting -> new BsonString("balancer").equals(setting.get("_id")))
                        .noneMatch(balancer -> Fields.flag(balancer, "stopped", false)
                                || new BsonString("off").equals(balancer.get("mode")));
    }

    /** The names that had been given zone ranges, and were not sharded yet. */
    public List<Name> zonedAheadOfSharding() {
        return isSharded()
                ? groups.routing().zonedAheadOfSharding().stream()
                        .map(Name::parse)
                        .toList()
                : List.of();
    }

    public List<ShardAt> shards() {
        return groups.shards();
    }

    /** Reads side by side what listing the collections would read one after another. */
    public ClusterAt withCatalogsRead() {
        groups.readCatalogs(_ -> true);
        return this;
    }

    /** Reads the routing tables and one shard's catalog side by side, which is all that a reader with an summary needs. */
    public void readAhead(String shard) {
        groups.readCatalogs(shard::equals);
    }

    /**
     * The same, and the first page of each of that shard's manifests, for a store that remembers small reads. The only group of a
     * replica set stands for any shard.
     */
    public void readAheadOfDocuments(String shard) {
        groups.readAheadOfDocuments(shard);
    }

    public List<DatabaseAt> databases() {
        return summary == null ? listing.databases() : summary.databases();
    }

    /** In order of namespace. A time series is here as its buckets collection. */
    public List<CollectionAt> collections() {
        return collections((_, _) -> true);
    }

    /** Those that {@code wanted} accepts by database and name. What is wrong with any other is no obstacle. */
    public List<CollectionAt> collections(BiPredicate<String, String> wanted) {
        return describe(() -> listing.collections(wanted, wanted)).stream()
                .filter(collection -> wanted.test(collection.db(), collection.name()))
                .toList();
    }

    /** Of every collection and of every view that is not lost, also those that are excluded or that the groups contradict each other about. */
    public List<Name> names() {
        return Stream.concat(
                        listing.collectionNames(),
                        viewsIn(listing::hasItsViews).stream().map(view -> new Name(view.db(), view.name())))
                .toList();
    }

    /** Without those that the groups contradict each other about, such as one that was dropped on one shard alone. */
    public List<CollectionAt> soundCollections() {
        return describe(() -> listing.collections((_, _) -> false));
    }

    /** Those that existed, and whose documents the store lacks. No other method gives them. It reads every catalog. */
    public List<CollectionAt> excluded() {
        groups.readHomes();
        boolean any = groups.shards().stream()
                .anyMatch(
                        shard -> groups.catalog(shard.name()).entries().stream().anyMatch(CatalogEntry::isExcluded)
                                || groups.home(shard.name()).holdsAny());
        return !any
                ? List.of()
                : listing.collections((_, _) -> false).stream()
                        .filter(CollectionAt::isExcluded)
                        .toList();
    }

    public boolean isExcluded(String db, String name) {
        return listing.collectionHolding(db, name, List.of())
                .filter(CollectionAt::isExcluded)
                .isPresent();
    }

    /** The refusal to read such a collection. */
    public Refused exclusionOf(String namespace) {
        return new Refused(namespace + " was excluded from the backups at " + time().describe()
                + ", or had not been copied since");
    }

    private List<CollectionAt> describe(Supplier<List<CollectionAt>> listed) {
        return summary == null
                ? listed.get().stream()
                        .filter(collection -> !collection.isExcluded())
                        .toList()
                : summary.collections().stream()
                        .map(entry -> entry.expand(groups))
                        .toList();
    }

    /** A time series answers to both of its names. It refuses one that is {@link #excluded}. */
    public Optional<CollectionAt> collection(String db, String name) {
        return collectionHolding(db, name, List.of());
    }

    /** Good only for looking up {@code ids}: it may lack the parts that cannot hold them, so as not to read those shards. */
    public Optional<CollectionAt> collectionHolding(String db, String name, List<BsonValue> ids) {
        Optional<CollectionAt> found = listing.collectionHolding(db, name, ids);
        if (found.filter(CollectionAt::isExcluded).isPresent()) {
            throw exclusionOf(db + "." + name);
        }
        return found;
    }

    /** The DDL command that the name was inside, if any. The servers themselves may show such a name half changed. */
    public Optional<String> ddlInFlight(String db, String name) {
        return listing.ddlInFlight(db, name);
    }

    /** The databases that this time shows only a part of, as it lies inside their drop and the store lacks the start of that. */
    public List<String> halfDropped() {
        groups.readHomes();
        return groups.shards().stream()
                .flatMap(shard -> groups.home(shard.name()).halfDropped())
                .toList();
    }

    /** Without the views of time series, which come and go with their buckets. */
    public List<ViewAt> views() {
        return summary == null ? listing.views() : summary.views();
    }

    /** It reads no other database's, which a kept backup may have lost. */
    public List<ViewAt> viewsIn(Predicate<String> databases) {
        return summary == null
                ? new Listing(groups, listing.listsDatabase().and(databases)).views()
                : views().stream().filter(view -> databases.test(view.db())).toList();
    }

    public List<ViewAt> views(String db) {
        return listing.views(db);
    }

    /** Buckets can be left without theirs, as by a restore that failed. */
    public List<ViewAt> viewsOfTimeSeries(String db) {
        return listing.viewsOfTimeSeries(db);
    }

    /** Whether it is a time series that was left so, and was not just in the middle of its creation or drop. */
    public boolean lacksItsView(CollectionAt series) {
        return missingViews.in(series.db()).contains(series.visibleName());
    }

    /** The documents of one group's {@code admin.system.users}. The cluster's own are the leading group's. */
    public List<BsonDocument> users(String shard) {
        return groups.catalog(shard).scan("admin.system.users").toList();
    }

    public List<BsonDocument> roles(String shard) {
        return groups.catalog(shard).scan("admin.system.roles").toList();
    }

    /** The documents that {@code part} owned, in key order. {@code range} lies within {@code KeyRange.of(part.uuid())}. */
    public Cursor<Folded> documents(CollectionAt collection, Part part, KeyRange range) {
        return owned(collection, part, group(part).documents(range));
    }

    public Cursor<Folded> documents(CollectionAt collection, Part part) {
        return documents(collection, part, KeyRange.of(part.uuid()));
    }

    /** Those of {@code sortedKeys} that existed, and that {@code part} owned. */
    public Cursor<Folded> lookup(CollectionAt collection, Part part, List<Key> sortedKeys) {
        return owned(collection, part, group(part).lookup(sortedKeys));
    }

    /** The documents with any of these ids. Shards do not compare ids, so one id can have a document on each. */
    public List<Folded> find(CollectionAt collection, List<BsonValue> ids) {
        Function<Part, List<Folded>> inPart =
                part -> lookup(collection, part, part.keys(ids)).toList();
        return Parallel.flatMap(collection.parts().size(), collection.parts(), inPart)
                .toList();
    }

    /** Drops from {@code documents}, which are {@code part}'s, those that another shard owned. */
    public Cursor<Folded> owned(CollectionAt collection, Part part, Cursor<Folded> documents) {
        Predicate<RawDocument> isOwned = isOwnedBy(collection, part);
        return documents.filter(document -> isOwned.test(RawDocument.of(document.bytes())));
    }

    /** No shard owns an erased document. */
    Predicate<RawDocument> isOwnedBy(CollectionAt collection, Part part) {
        Predicate<RawDocument> inRanges = isInRangesOf(collection, part);
        if (givesErased) {
            return inRanges;
        }
        ErasedDocuments gone = erasedFrom(collection);
        return gone.isEmpty() ? inRanges : inRanges.and(document -> !gone.contains(document));
    }

    private Predicate<RawDocument> isInRangesOf(CollectionAt collection, Part part) {
        Sharding sharding = collection.sharding();
        if (sharding == null || collection.parts().size() == 1) {
            return _ -> true; // The only owner owns every key.
        }
        Ownership ownership = ownerships.asMap().computeIfAbsent(sharding, Ownership::new);
        return document -> ownership.shardOf(document).equals(part.shard());
    }

    /** All of one shard's collections when its image was taken, before compression. It reads no manifest. */
    public long imageBytes(String shard) {
        return groups.imageBytes(shard);
    }

    /** About how many bytes reading {@code part} decodes, orphans and superseded versions included. */
    public long estimateBytes(Part part) {
        return group(part).estimateBytes(KeyRange.of(part.uuid()));
    }

    /** Whether reading {@code parts} may meet {@link cutline.run.LargeDocuments}. */
    public boolean hasLargeDocuments(List<Part> parts) {
        return parts.stream().anyMatch(part -> group(part).hasLargeDocuments(KeyRange.of(part.uuid())));
    }
}
