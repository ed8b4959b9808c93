package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.Folded;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt.Part;
import cutline.past.CollectionAt.Sharding;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as its users saw it at one time, from the store alone: no orphans, no temporary collections, and no DDL
 * half done. It reads only what it is asked for, and threads may share it.
 */
public final class ClusterAt {
    private static final int GROUPS_AT_ONCE = 16;

    private final ClusterTime time;
    private final Group leader;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final @Nullable Outline outline;
    private final Supplier<Routing> routing;
    private final Cache<Sharding, Ownership> ownerships =
            CacheBuilder.newBuilder().weakKeys().build();

    private record Member(Group group, Supplier<GroupAt> state, Supplier<GroupCatalog> catalog, Supplier<Home> home) {}

    /** The leading group comes first. */
    ClusterAt(ClusterTime time, List<Group> groups, Function<Group, GroupAt> open) {
        this(time, groups, open, null);
    }

    ClusterAt(ClusterTime time, List<Group> groups, Function<Group, GroupAt> open, @Nullable Outline outline) {
        this.outline = outline;
        this.time = time;
        this.leader = groups.getFirst();
        this.routing = Suppliers.memoize(() -> new Routing(catalog(leader.shard())));
        for (Group group : groups) {
            Supplier<GroupAt> state = Suppliers.memoize(() -> open.apply(group));
            Supplier<GroupCatalog> catalog = Suppliers.memoize(() -> new GroupCatalog(state.get()));
            members.put(group.shard(), new Member(group, state, catalog, Suppliers.memoize(() -> readHome(group))));
        }
    }

    /** Refuses a time that cannot be restored. */
    public static ClusterAt of(ArchiveView view, ClusterTime time) {
        return of(view, time, new RunReader(view.store()));
    }

    /** For a caller that looks at several times, so that they share {@code reader}'s cache. */
    public static ClusterAt of(ArchiveView view, ClusterTime time, RunReader reader) {
        return new ClusterAt(
                time, view.groupsAt(time).stream().map(GroupView::group).toList(), opener(view, time, reader));
    }

    /** Takes {@code outline}'s word for what existed, and that its time can be restored. */
    public static ClusterAt of(ArchiveView view, Outline outline, RunReader reader) {
        return new ClusterAt(outline.time(), outline.groups(), opener(view, outline.time(), reader), outline);
    }

    private static Function<Group, GroupAt> opener(ArchiveView view, ClusterTime time, RunReader reader) {
        return group -> new GroupAt(reader, view.group(group.id()).orElseThrow().sourcesAt(time));
    }

    public ClusterTime time() {
        return time;
    }

    public boolean isSharded() {
        return leader.role() != Group.Role.REPLICA_SET;
    }

    /** The source's feature compatibility version, such as {@code 8.0}. Part-way through a change, the higher one. */
    public String version() {
        return catalog(leader.shard()).scan("admin.system.version").toList().stream()
                .filter(document -> new BsonString("featureCompatibilityVersion").equals(document.get("_id")))
                .map(document -> document.getString(
                                "previousVersion", document.getString("targetVersion", document.getString("version")))
                        .getValue())
                .findAny()
                .orElseThrow(() -> new Failure("the store does not say which MongoDB version it came from"));
    }

    /** Every group that counts, the leading one first. Other methods name a group by its {@link Group#shard}. */
    public List<Group> groups() {
        return members.values().stream().map(Member::group).toList();
    }

    /** One group's own state, orphans and all. */
    public GroupAt group(String shard) {
        return member(shard).state().get();
    }

    /** Whether the balancer was on, and had shards to move ranges between. */
    public boolean isBalancing() {
        return shards().size() > 1
                && catalog(leader.shard()).scan("config.settings").toList().stream()
                        .filter(setting -> new BsonString("balancer").equals(setting.get("_id")))
                        .noneMatch(balancer -> Fields.flag(balancer, "stopped", false)
                                || new BsonString("off").equals(balancer.get("mode")));
    }

    public List<ShardAt> shards() {
        return isSharded() ? routing.get().shards() : List.of(new ShardAt(leader.shard(), List.of()));
    }

    /** Reads side by side what listing the collections would read one after another. */
    public ClusterAt withCatalogsRead() {
        List<Supplier<?>> readings = new ArrayList<>(List.of(this::readRouting));
        members.values().forEach(member -> readings.add(member.catalog()));
        sideBySide(readings);
        return this;
    }

    /** Reads the routing tables and one shard's catalog side by side, which is all that a reader with an outline needs. */
    public void readAhead(String shard) {
        sideBySide(List.of(
                this::readRouting,
                () -> Optional.ofNullable(members.get(shard))
                        .map(member -> member.catalog().get())));
    }

    public List<DatabaseAt> databases() {
        if (outline != null) {
            return outline.databases();
        }
        List<String> shards =
                withCatalogsRead().shards().stream().map(ShardAt::name).toList();
        Parallel.forEach(GROUPS_AT_ONCE, shards, this::home);
        return shards.stream()
                .flatMap(shard -> home(shard).databases().stream().map(name -> new DatabaseAt(name, shard)))
                .sorted(Comparator.comparing(DatabaseAt::name))
                .toList();
    }

    /** In order of namespace. A time series is here as its buckets collection. */
    public List<CollectionAt> collections() {
        if (outline != null) {
            return outline.collections().stream()
                    .map(entry -> entry.expand(routing.get()))
                    .toList();
        }
        Assembly assembly =
                new Assembly(routing.get(), this::catalog, _ -> {}); // Listing the databases reads them all.
        return databases().stream()
                .map(DatabaseAt::primaryShard)
                .distinct()
                .flatMap(shard -> home(shard).collections().stream()
                        .map(named -> assembly.describe(named, home(shard), List.of())))
                .sorted(Comparator.comparing(CollectionAt::namespace))
                .toList();
    }

    /** A time series answers to both of its names. */
    public Optional<CollectionAt> collection(String db, String name) {
        return collectionHolding(db, name, List.of());
    }

    /** Good only for looking up {@code ids}: it may lack the parts that cannot hold them, so as not to read those shards. */
    public Optional<CollectionAt> collectionHolding(String db, String name, List<BsonValue> ids) {
        Assembly assembly = new Assembly(routing.get(), this::catalog, parts -> readAhead(parts, ids));
        if (!ids.isEmpty()) {
            sideBySide(List.of(
                    () -> primaryShard(db).map(this::home),
                    () -> routing.get().collections().containsKey(db + "." + name) ? readRouting() : List.of()));
        }
        return primaryShard(db)
                .map(this::home)
                .flatMap(home -> home.collection(db + "." + name)
                        .or(() -> home.collection(db + "." + Namespaces.BUCKETS_PREFIX + name))
                        .map(named -> assembly.describe(named, home, ids)));
    }

    /** The DDL command that the name was inside, if any. The servers themselves may show such a name half changed. */
    public Optional<String> ddlInFlight(String db, String name) {
        return primaryShard(db).map(this::home).flatMap(home -> home.ddlInFlight(db, name));
    }

    /** Without the views of time series, which come and go with their buckets. */
    public List<ViewAt> views() {
        if (outline != null) {
            return outline.views();
        }
        return Parallel.map(GROUPS_AT_ONCE, databases(), database -> views(database.name())).stream()
                .flatMap(List::stream)
                .toList();
    }

    public List<ViewAt> views(String db) {
        return primaryShard(db).filter(shard -> home(shard).databases().contains(db)).stream()
                .flatMap(shard -> catalog(shard).scan(db + ".system.views").toList().stream())
                .map(definition -> ViewAt.of(db, definition))
                .filter(view -> !view.isOfTimeSeries() && !Namespaces.isStaging(view.name()))
                .toList();
    }

    /** The documents of one group's {@code admin.system.users}. The cluster's own are the leading group's. */
    public List<BsonDocument> users(String shard) {
        return catalog(shard).scan("admin.system.users").toList();
    }

    public List<BsonDocument> roles(String shard) {
        return catalog(shard).scan("admin.system.roles").toList();
    }

    /** The documents that {@code part} owned, in key order. {@code range} lies within {@code KeyRange.of(part.uuid())}. */
    public Cursor<Folded> documents(CollectionAt collection, Part part, KeyRange range) {
        return owned(collection, part, group(part.shard()).documents(range));
    }

    public Cursor<Folded> documents(CollectionAt collection, Part part) {
        return documents(collection, part, KeyRange.of(part.uuid()));
    }

    /** Those of {@code sortedKeys} that existed, and that {@code part} owned. */
    public Cursor<Folded> lookup(CollectionAt collection, Part part, List<Key> sortedKeys) {
        return owned(collection, part, group(part.shard()).lookup(sortedKeys));
    }

    /** The documents with any of these ids. Shards do not compare ids, so one id can have a document on each. */
    public List<Folded> find(CollectionAt collection, List<BsonValue> ids) {
        Function<Part, List<Folded>> inPart =
                part -> lookup(collection, part, part.keys(ids)).toList();
        return Parallel.map(collection.parts().size(), collection.parts(), inPart).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Drops from {@code documents}, which are {@code part}'s, those that another shard owned. */
    public Cursor<Folded> owned(CollectionAt collection, Part part, Cursor<Folded> documents) {
        Sharding sharding = collection.sharding();
        if (sharding == null || collection.parts().size() == 1) {
            return documents; // The only owner owns every key.
        }
        Ownership ownership = ownerships.asMap().computeIfAbsent(sharding, Ownership::new);
        return documents.filter(document -> ownership.shardOf(document.bytes()).equals(part.shard()));
    }

    /** About how many bytes reading {@code part} decodes, orphans and superseded versions included. */
    public long estimateBytes(Part part) {
        return group(part.shard()).estimateBytes(KeyRange.of(part.uuid()));
    }

    private List<?> readRouting() {
        return sideBySide(routing.get().readings());
    }

    private void readAhead(List<Part> parts, List<BsonValue> ids) {
        List<Supplier<?>> readings = new ArrayList<>();
        for (Part part : parts) {
            readings.add(() -> catalog(part.shard()));
            if (!ids.isEmpty()) {
                readings.add(() -> group(part.shard()).runsAround(part.keys(ids)));
            }
        }
        sideBySide(readings);
    }

    private static List<?> sideBySide(List<Supplier<?>> readings) {
        return Parallel.map(GROUPS_AT_ONCE, readings, Supplier::get);
    }

    private Optional<String> primaryShard(String db) {
        return isSharded()
                ? Optional.ofNullable(routing.get().databases().get(db))
                        .map(database -> database.getString("primary").getValue())
                : Optional.of(leader.shard());
    }

    private Home readHome(Group group) {
        GroupCatalog catalog = catalog(group.shard());
        return isSharded()
                ? Home.ofShard(group.shard(), catalog, routing.get())
                : Home.ofReplicaSet(group.shard(), catalog);
    }

    private Home home(String shard) {
        return member(shard).home().get();
    }

    private GroupCatalog catalog(String shard) {
        return member(shard).catalog().get();
    }

    private Member member(String shard) {
        Member member = members.get(shard);
        if (member == null) {
            throw new Failure("the store holds nothing of shard " + shard + " for " + time.describe());
        }
        return member;
    }
}
