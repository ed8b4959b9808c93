package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.bson.Fields;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Writes that the server stores otherwise than it logs them, or than an insert would, come back by each route. */
class OrdinaryWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1)));
    }

    @Test
    void updatesThatMoveOrDropTheId() {
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.admin("{shardCollection: 'shop.orders', key: {_id: 1}}");
        shop.admin("{moveRange: 'shop.orders', min: {_id: 50}, max: {_id: {$maxKey: 1}}, toShard: 'shard1'}");
        shop.insert("orders", 100, i -> "{_id: %d, notes: '%s', sum: 1}".formatted(i, "n".repeat(200)));
        shop.update("orders", "{_id: {$gte: 50}}", "[{$replaceWith: {notes: '$notes', total: '$sum'}}]");
        shop.update("orders", "{_id: {$lt: 9}}", "[{$replaceWith: {$mergeObjects: [{fee: 0}, '$$ROOT']}}]");
        shop.run("{update: 'orders', updates: [{q: {_id: 20}, u: {state: 'paid', _id: 20}}]}");
        onShard(Fields.of(
                "op",
                "u",
                "ns",
                "shop.orders",
                "o2",
                Fields.of("_id", 21),
                "o",
                BsonDocument.parse("{$v: 2, diff: {u: {sum: 2}, slock: {u: {by: 'w1'}}}}")));

        assertComesBack(shop, "orders", "{_id: {$in: [2, 20, 21, 60]}}");
    }

    @Test
    void documentsThatAreStoredWithTheirIdSecond() {
        Rewinding odd = Rewinding.in(sandbox, "odd");
        odd.run("{create: 'capped', capped: true, size: 100000}");
        odd.run("{createIndexes: 'plain', indexes: [{key: {u: 1}, name: 'u', unique: true}]}");
        for (String name : List.of("plain", "capped")) {
            for (int id = 6; id > 0; id--) {
                String document = id % 3 == 0 ? "{_id: %d, u: %<d}" : "{u: %d, _id: %<d, a: 1, a: 2}";
                onShard(Fields.of("op", "i", "ns", "odd." + name, "o", RawBsonDocument.parse(document.formatted(id))));
            }
        }
        Snapshot good = assertComesBack(odd, "plain", "{_id: {$lt: 3}}");

        odd.run("{update: 'plain', updates: [{q: {_id: 4}, u: {u: 4, _id: 4, a: 1}}]}");
        odd.update("plain", "{_id: 5}", "{$inc: {u: 10}}");
        odd.rewindTo(good);

        odd.delete("plain", "{_id: 1}");
        assertThat(sandbox.cli()
                        .json(Rewinding.restore(good, "--yes", "--only", "odd.plain", "--id", "1"))
                        .getString("reason"))
                .contains("did not start with its _id");
        assertThat(odd.collection("plain")
                        .withDocumentClass(RawBsonDocument.class)
                        .find(Fields.of("_id", 1))
                        .first()
                        .toJson())
                .isEqualTo("{\"_id\": 1, \"u\": 1, \"a\": 1, \"a\": 2}");
    }

    private static Snapshot assertComesBack(Rewinding db, String collection, String damage) {
        Snapshot good = db.remember();
        db.delete(collection, damage);
        db.rewindTo(good);
        db.delete(collection, damage);
        db.restoring().restore(good);
        db.restoring().assertHolds(good);
        return db.remember();
    }

    /** As a tool that replays an oplog writes. */
    private static void onShard(BsonDocument operation) {
        sandbox.cluster()
                .shard(0)
                .primary()
                .client()
                .getDatabase("admin")
                .runCommand(Fields.of("applyOps", List.of(operation)));
    }
}
