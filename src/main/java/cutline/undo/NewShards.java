package cutline.undo;

import com.google.common.collect.Lists;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Membership;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.diff.DocumentWrites;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * The shards that have joined since an undo began. None gets an image while the undo holds the lock. But none came with any
 * of its collections, so for those the log since it joined tells all. One that has no such log is left out.
 *
 * @param view fit only for reading the undo's collections
 * @param unlogged the shards that {@code view} leaves out
 */
record NewShards(ArchiveView view, List<String> unlogged) {
    /** Those that joined after {@code began}, for a reader of the times through {@code time}. */
    static NewShards in(ArchiveView stored, ClusterTime began, ClusterTime time) {
        List<Membership> joined = stored.window().groups().stream()
                .flatMap(group -> group.epochAt(time).stream())
                .flatMap(epoch -> epoch.shards().stream())
                .filter(member ->
                        member.since().isAfter(began) && !member.since().isAfter(time))
                .toList();
        if (joined.isEmpty()) {
            return new NewShards(stored, List.of());
        }
        List<Coverage> groups = stored.window().groups().stream()
                .map(group -> startingEmpty(group, joined))
                .toList();
        List<String> unlogged = joined.stream()
                .filter(member -> groups.stream()
                        .flatMap(group -> logOf(member, group))
                        .allMatch(epoch ->
                                epoch.settled().isBefore(time.min(member.until().previous()))))
                .map(Membership::shard)
                .toList();
        Window window = new Window(groups, ClusterTime.MIN, List.of()).among(shard -> !unlogged.contains(shard));
        return new NewShards(stored.assuming(window.groups()), unlogged);
    }

    private static Coverage startingEmpty(Coverage group, List<Membership> joined) {
        Stream<Base> empty = joined.stream()
                .flatMap(member -> logOf(member, group))
                .map(epoch -> Base.empty(group.group().id(), epoch));
        return new Coverage(
                group.group(),
                group.epochs(),
                Stream.concat(group.bases().stream(), empty).toList());
    }

    private static Stream<Epoch> logOf(Membership member, Coverage group) {
        return group.group().shard().equals(member.shard())
                ? group.epochs().stream().filter(epoch -> epoch.start().equals(member.since()))
                : Stream.empty();
    }

    /** The documents of a range that went to a shard which is left out would seem deleted. */
    static DocumentWrites requireLogged(DocumentWrites writes) {
        if (!writes.unloggedOwners().isEmpty()) {
            throw notLogged(writes.unloggedOwners());
        }
        return writes;
    }

    static Failure notLogged(Collection<String> shards) {
        return new Failure("shard " + String.join(", ", shards) + " has joined, and no agent keeps its log, so what was"
                + " written there is not known; start its agents");
    }

    /** Whether a shard that is left out holds any of these collections now. */
    boolean lacksAnOwnerOf(List<String> namespaces, Hosts hosts) {
        if (unlogged.isEmpty()) {
            return false;
        }
        List<BsonDocument> tracked = hosts.config("collections", Fields.of("_id", Fields.of("$in", namespaces)));
        List<BsonBinary> uuids = Lists.transform(tracked, collection -> collection.getBinary("uuid"));
        List<String> trackedNames = Lists.transform(tracked, collection -> Fields.text(collection, "_id"));
        List<String> databases = namespaces.stream()
                .filter(name -> !trackedNames.contains(name))
                .map(name -> Name.parse(name).db())
                .toList();
        BsonDocument leftOut = Fields.of("$in", unlogged);
        return hasAny(hosts, "chunks", Fields.of("uuid", Fields.of("$in", uuids), "shard", leftOut))
                || hasAny(hosts, "databases", Fields.of("_id", Fields.of("$in", databases), "primary", leftOut));
    }

    private static boolean hasAny(Hosts hosts, String table, BsonDocument filter) {
        return !hosts.leading()
                .all(Server.CONFIG, Fields.of("find", table, "filter", filter, "limit", 1))
                .isEmpty();
    }
}
