package cutline.past;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.past.CollectionAt.Part;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonValue;

/** Each group's state and catalog at one time, and the routing tables. Each is read once, when it is first asked for. */
final class GroupsAt {
    static final int AT_ONCE = 16;

    private final ClusterTime time;
    private final Group leader;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Supplier<Routing> routing;
    private final Function<Group, Optional<GroupAt>> openLater;

    private record Member(
            Group group, Supplier<GroupAt> state, Supplier<GroupCatalog> catalog, Supplier<PrimaryShardCatalog> home) {}

    /** The leading group comes first. */
    GroupsAt(
            ClusterTime time,
            List<Group> groups,
            Function<Group, GroupAt> open,
            Function<Group, Optional<GroupAt>> openLater) {
        this.time = time;
        this.openLater = openLater;
        this.leader = groups.getFirst();
        this.routing = Suppliers.memoize(() -> new Routing(leadingCatalog()));
        for (Group group : groups) {
            Supplier<GroupAt> state = Suppliers.memoize(() -> open.apply(group));
            Supplier<GroupCatalog> catalog = Suppliers.memoize(() -> new GroupCatalog(state.get()));
            members.put(group.shard(), new Member(group, state, catalog, Suppliers.memoize(() -> readHome(group))));
        }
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
        return isSharded() ? routing().shards() : List.of(new ShardAt(leader.shard(), List.of()));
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

    Group group(String shard) {
        return member(shard).group();
    }

    /** The group a second later, or as far as its log goes by then. Empty for a kept backup, which has no log. */
    Optional<GroupAt> momentLater(String shard) {
        return openLater.apply(group(shard));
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
        sideBySide(readings);
    }

    private List<?> readRouting() {
        return sideBySide(routing().readings());
    }

    private static List<?> sideBySide(List<Supplier<?>> readings) {
        return Parallel.map(AT_ONCE, readings, Supplier::get);
    }

    private PrimaryShardCatalog readHome(Group group) {
        GroupCatalog catalog = catalog(group.shard());
        return isSharded()
                ? PrimaryShardCatalog.ofShard(group.shard(), catalog, routing())
                : PrimaryShardCatalog.ofReplicaSet(group.shard(), catalog);
    }

    private Member member(String shard) {
        Member member = members.get(shard);
        if (member == null) {
            throw new Failure("the store holds nothing of shard " + shard + " for " + time.describe());
        }
        return member;
    }
}
