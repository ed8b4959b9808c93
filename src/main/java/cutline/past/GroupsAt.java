package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.fold.Folded;
import cutline.past.CollectionAt.Part;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each group's state and catalog at one time, and the routing tables. Each is read once, when it is first asked for. */
final class GroupsAt {
    static final int AT_ONCE = 16;
    private static final Logger LOG = LoggerFactory.getLogger(GroupsAt.class);

    private final ClusterTime time;
    private final Group leader;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Supplier<Routing> routing;
    private final GroupStates states;
    private final Predicate<String> counted;
    private final Map<ClusterTime, GroupsAt> held = new ConcurrentHashMap<>();
    private final Map<Group, GroupCatalog> catalogsRead = new ConcurrentHashMap<>();

    private record Member(
            Group group, Supplier<GroupAt> state, Supplier<GroupCatalog> catalog, Supplier<PrimaryShardCatalog> home) {}

    /** The leading group comes first. */
    GroupsAt(ClusterTime time, List<Group> groups, GroupStates states) {
        this(time, groups, states, _ -> true, GroupCatalog::routing);
    }

    /** Any other shard is passed over, and a collection with a part there is a {@link CatalogConflict}. */
    static GroupsAt only(ClusterTime time, List<Group> groups, GroupStates states) {
        return new GroupsAt(
                time, groups, states, Lists.transform(groups, Group::shard)::contains, GroupCatalog::routing);
    }

    private GroupsAt(
            ClusterTime time,
            List<Group> groups,
            GroupStates states,
            Predicate<String> counted,
            Function<GroupCatalog, Routing> routingIn) {
        this.counted = counted;
        this.time = time;
        this.states = states;
        this.leader = groups.getFirst();
        this.routing = Suppliers.memoize(() -> routingIn.apply(leadingCatalog()));
        for (Group group : groups) {
            Supplier<GroupAt> own = Suppliers.memoize(() -> states.at(group));
            Supplier<Optional<GroupAt>> earlier = Suppliers.memoize(() -> states.withSameMetadata(group)
                    .map(alike -> asRead(group, alike).orElse(alike))
                    .or(() -> asRead(group, own.get())));
            Supplier<GroupAt> state = Suppliers.memoize(
                    () -> earlier.get().map(own.get()::withCatalogOf).orElseGet(own));
            Supplier<GroupCatalog> catalog =
                    Suppliers.memoize(() -> catalogIn(group, earlier.get().orElseGet(state)));
            members.put(group.shard(), new Member(group, state, catalog, Suppliers.memoize(() -> readHome(group))));
        }
    }

    /** Before anything is read: a group whose metadata has not changed since {@code earlier} read it will not be read again. */
    void reuse(GroupsAt earlier) {
        catalogsRead.putAll(earlier.catalogsRead);
    }

    private Optional<GroupAt> asRead(Group group, GroupAt unread) {
        return Optional.ofNullable(catalogsRead.get(group))
                .map(GroupCatalog::source)
                .filter(read ->
                        read.time().equals(unread.time()) && read.loggedAfter().equals(unread.loggedAfter()));
    }

    private GroupCatalog catalogIn(Group group, GroupAt source) {
        GroupCatalog known = catalogsRead.remove(group);
        GroupCatalog catalog = known != null && known.source().equals(source) ? known : new GroupCatalog(source);
        catalogsRead.put(group, catalog);
        return catalog;
    }

    ClusterTime time() {
        return time;
    }

    boolean isSharded() {
        return leader.role() != Group.Role.REPLICA_SET;
    }

    List<Group> all() {
        return members.values().stream().map(Member::group).toList();
    }

    List<ShardAt> shards() {
        return isSharded()
                ? routing().shards().stream()
                        .filter(shard -> counted.test(shard.name()))
                        .toList()
                : List.of(new ShardAt(leader.shard(), List.of()));
    }

    long imageBytes(String shard) {
        Member member = members.get(shard);
        return member == null ? 0 : states.imageBytes(member.group());
    }

    Optional<String> primaryShard(String db) {
        return isSharded()
                ? Optional.ofNullable(routing().databases().get(db))
                        .map(database -> database.getString("primary").getValue())
                : Optional.of(leader.shard());
    }

    Routing routing() {
        return routing.get();
    }

    /** The tables that have {@code tracked}, which is from {@code config.collections}. */
    Routing routingOf(BsonDocument tracked, @Nullable ClusterTime heldSince) {
        return heldSince == null || routing().lists(tracked)
                ? routing()
                : holding(heldSince).routing();
    }

    Group group(String shard) {
        return member(shard).group();
    }

    Optional<GroupAt> momentLater(String shard) {
        return states.momentLater(group(shard));
    }

    /**
     * The groups as if no collection had been dropped or renamed after {@code since}, or these if that is null. Its routing
     * lists only the collections that this one's has lost.
     */
    GroupsAt holding(@Nullable ClusterTime since) {
        if (since == null) {
            return this;
        }
        GroupStates earlier = group -> group.leads()
                ? states.holding(group, since).orElseThrow(() -> lacksHistory(group, since))
                : states.holdingAsFarAsStored(group, since);
        return held.computeIfAbsent(
                since,
                _ -> new GroupsAt(
                        time, all(), earlier, counted, config -> new Routing(new HeldRouting(config, since))));
    }

    /** From a base before {@code since}, or from the earliest after it that can be read. This time does not need the older ones. */
    List<Sighting> sightingsSince(Group group, ClusterTime since) {
        for (GroupAt earlier : states.holdingFromEachBase(group, since).toList()) {
            try {
                return earlier.sightings();
            } catch (Damaged | MissingObject unreadable) {
                LOG.warn(
                        "cannot follow the collections of {} from {}: {}",
                        group.name(),
                        earlier.loggedAfter().describe(),
                        unreadable.getMessage());
            }
        }
        return states.at(group).sightings();
    }

    /** Where to read one shard's part of a collection. It refuses one that the shard dropped before its stored history begins. */
    GroupAt stateHolding(String shard, UUID collection, @Nullable ClusterTime since) {
        GroupAt state = holding(since).state(shard);
        if (since != null && state.collection(collection).isEmpty()) {
            throw lacksHistory(group(shard), since);
        }
        return state;
    }

    private static Refused lacksHistory(Group group, ClusterTime since) {
        return new Refused(
                Refused.Kind.TIME, "group " + group.name() + " has no image and log for " + since.describe());
    }

    /** When a DDL command's coordinator on {@code shard} began. Empty if that shard's or the config group's history does not reach back so far. */
    Optional<ClusterTime> startOf(String shard, Folded coordinator) {
        return insertOf(group(shard), state(shard), coordinator)
                .filter(start -> Stream.of(leader, group(shard))
                        .allMatch(group -> states.holding(group, start).isPresent()));
    }

    /** A copy from the database does not say when a document was inserted. The log before it does, or the one before that. */
    private Optional<ClusterTime> insertOf(Group group, GroupAt state, Folded document) {
        if (document.position().isLogged()) {
            return Optional.of(document.position().time());
        }
        return states.holding(group, state.loggedAfter().previous())
                .filter(earlier -> earlier.loggedAfter().isBefore(state.loggedAfter()))
                .flatMap(earlier -> earlier.lookup(List.of(document.key())).toList().stream()
                        .findAny()
                        .flatMap(same -> insertOf(group, earlier, same)));
    }

    GroupAt state(String shard) {
        return member(shard).state().get();
    }

    GroupCatalog catalog(String shard) {
        return member(shard).catalog().get();
    }

    GroupCatalog leadingCatalog() {
        return catalog(leader.shard());
    }

    PrimaryShardCatalog home(String shard) {
        return member(shard).home().get();
    }

    /** Reads the routing tables, and the catalogs of the shards that are {@code wanted}. */
    void readCatalogs(Predicate<String> wanted) {
        List<Supplier<?>> readings = new ArrayList<>(List.of(this::readRouting));
        Maps.filterKeys(members, wanted::test).values().forEach(member -> readings.add(member.catalog()));
        sideBySide(readings);
    }

    /** See {@link ClusterAt#readAheadOfDocuments}. */
    void readAheadOfDocuments(String shard) {
        String source = isSharded() ? shard : leader.shard();
        sideBySide(List.of(
                () -> {
                    readCatalogs(source::equals);
                    return source;
                },
                () -> members.containsKey(source) ? state(source).runsAround(List.of()) : List.of()));
    }

    /** Reads every catalog, and then what each shard says as a primary. */
    void readHomes() {
        readCatalogs(_ -> true);
        Parallel.forEach(AT_ONCE, shards(), shard -> home(shard.name()));
    }

    /** Reads what finding one collection by name needs. */
    void readName(String db, String name) {
        sideBySide(List.of(
                () -> primaryShard(db).map(this::home),
                () -> routing().collections().containsKey(db + "." + name) ? readRouting() : List.of()));
    }

    /** Reads what describing {@code parts}, and then looking up {@code ids} in them, needs. */
    void readParts(List<Part> parts, List<BsonValue> ids) {
        List<Supplier<?>> readings = new ArrayList<>();
        for (Part part : parts) {
            readings.add(() -> catalog(part.shard()));
            if (!ids.isEmpty()) {
                readings.add(() -> state(part.shard()).runsAround(part.keys(ids)));
            }
        }
        // One alone would only cost a thread, for each of thousands of collections.
        if (readings.size() > 1) {
            sideBySide(readings);
        }
    }

    private List<?> readRouting() {
        return sideBySide(routing().readings());
    }

    private static List<?> sideBySide(List<Supplier<?>> readings) {
        return Parallel.map(AT_ONCE, readings, Supplier::get);
    }

    private PrimaryShardCatalog readHome(Group group) {
        return isSharded()
                ? PrimaryShardCatalog.ofShard(group.shard(), this)
                : PrimaryShardCatalog.ofReplicaSet(group.shard(), this);
    }

    private Member member(String shard) {
        Member member = members.get(shard);
        if (member == null) {
            String missing = "the store holds nothing of shard " + shard + " for " + time.describe();
            throw counted.test(shard) ? new Failure(missing) : new CatalogConflict(missing);
        }
        return member;
    }
}
