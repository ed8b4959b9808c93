package cutline.log;

import cutline.archive.Group;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.bson.SortKey;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;

/** Follows {@code config.shards} through the config group's log, so that the window needs no fold to know who counts. */
final class ShardHistory {
    private final UUID collection;
    private final List<Membership> members;

    ShardHistory(Server config, List<Membership> known) {
        try (RawCursor found =
                config.open(Server.CONFIG, BsonDocument.parse("{listCollections: 1, filter: {name: 'shards'}}"))) {
            this.collection = new RawBsonDocument(found.batch().getFirst())
                    .getDocument("info")
                    .getBinary("uuid")
                    .asUuid();
        }
        this.members = new ArrayList<>(known);
    }

    static List<Membership> readAt(Server config, ClusterTime time) {
        BsonDocument find =
                new BsonDocument("find", new BsonString("shards")).append("readConcern", Server.snapshotAt(time));
        List<Membership> members = new ArrayList<>();
        try (RawCursor shards = config.open(Server.CONFIG, find)) {
            shards.forEach(shard -> join(members, shard, ClusterTime.MIN));
        }
        return members;
    }

    void accept(Version version) {
        if (!version.key().collection().equals(collection)) {
            return;
        }
        if (version.kind() == Version.Kind.INSERT) {
            join(members, version.body(), version.time());
        } else if (version.kind() == Version.Kind.DELETE) {
            members.replaceAll(
                    member -> member.holdsAt(version.time()) && keyOf(member).equals(version.key())
                            ? new Membership(member.shard(), member.since(), version.time())
                            : member);
        }
    }

    List<Membership> members() {
        return List.copyOf(members);
    }

    private Key keyOf(Membership member) {
        return Key.of(collection, SortKey.of(new BsonString(member.shard())));
    }

    private static void join(List<Membership> members, byte[] shard, ClusterTime since) {
        String name = new RawBsonDocument(shard).getString("_id").getValue();
        if (!name.equals(Group.CONFIG_SHARD)) {
            members.add(new Membership(name, since, ClusterTime.MAX));
        }
    }
}
