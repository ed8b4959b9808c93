package cutline.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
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
        shop.replay(Fields.of(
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
                odd.replay(
                        Fields.of("op", "i", "ns", "odd." + name, "o", RawBsonDocument.parse(document.formatted(id))));
            }
        }
        Snapshot good = assertComesBack(odd, "plain", "{_id: {$lt: 3}}");

        odd.run("{update: 'plain', updates: [{q: {_id: 4}, u: {u: 4, _id: 4, a: 1}}]}");
        odd.update("plain", "{_id: 5}", "{$inc: {u: 10}}");
        odd.rewindTo(good);

        odd.delete("plain", "{_id: 1}");
        Cli.Result refused = sandbox.cli().run(Rewinding.restore(good, "--yes", "--only", "odd.plain", "--id", "1"));
        assertThat(refused.status()).isEqualTo(3);
        assertThat(refused.err()).contains("_id out of first place");
        assertThat(odd.collection("plain").countDocuments(Fields.of("_id", 1))).isZero();
    }

    @Test
    void updatesWhoseOplogEntryDoesNotSayWhatWasStored() {
        Rewinding twice = Rewinding.in(sandbox, "twice");
        for (int id = 1; id <= 9; id++) {
            String text = "{_id: %d, a: 1, pad: '%s', a: 2, L: {x: 1, y: 2}}".formatted(id, "p".repeat(200));
            String bytes =
                    new String(RawDocument.of(RawBsonDocument.parse(text)).copy(), ISO_8859_1);
            twice.collection("fields")
                    .withDocumentClass(RawBsonDocument.class)
                    .insertOne(
                            new RawBsonDocument(bytes.replace("\3L\0", "\4L\0").getBytes(ISO_8859_1)));
        }
        twice.update("fields", "{_id: 1}", "{$unset: {a: 1}}");
        twice.update("fields", "{_id: 2}", "{$rename: {a: 'b'}}");
        twice.update("fields", "{_id: 3}", "[{$project: {a: 1, pad: 1}}]");
        twice.update("fields", "{_id: 4}", "[{$replaceWith: {$mergeObjects: ['$$ROOT', {z: 1}]}}]");
        twice.update("fields", "{_id: 5}", "{$set: {a: 5}}");
        twice.update("fields", "{_id: 6}", "{$set: {'L.0': 3}}");
        replayUpdate(twice, 7, "{sL: {a: true, u0: 3}}");
        replayUpdate(twice, 8, "{u: {a: 5}}");
        replayUpdate(twice, 9, "{d: {a: false}}");

        assertComesBack(twice, "fields", "{}");
    }

    @Test
    void oneSuchUpdateAmongHundreds() {
        Rewinding crowd = Rewinding.in(sandbox, "crowd");
        crowd.collection("fields")
                .withDocumentClass(RawBsonDocument.class)
                .insertMany(IntStream.range(0, 600)
                        .mapToObj(id -> (id == 599 ? "{_id: %d, a: 1, a: 2}" : "{_id: %d, a: 1}").formatted(id))
                        .map(RawBsonDocument::parse)
                        .toList());
        crowd.remember();
        try (ClientSession session = crowd.restoring().client().startSession()) {
            session.withTransaction(
                    () -> crowd.collection("fields").updateMany(session, new BsonDocument(), Updates.unset("a")));
        }

        assertComesBack(crowd, "fields", "{}");
    }

    @Test
    @Tag("soak")
    void aBackupJustAfterOneThatWasNotLookedAtCanBeRestored() {
        Rewinding odd = Rewinding.in(sandbox, "odd");
        String id = "x".repeat(2000);
        odd.collection("fields")
                .withDocumentClass(RawBsonDocument.class)
                .insertOne(RawBsonDocument.parse("{_id: '%s', a: 1, a: 2}".formatted(id)));
        odd.collection("fields").updateOne(new BsonDocument(), Updates.unset("a"));

        String time = sandbox.cli().json("backup").getString("time");

        sandbox.cli()
                .json(
                        "export",
                        "--time",
                        time,
                        "--only",
                        "odd",
                        "--out",
                        LAB.newFolder().toString());
    }

    /** An update of a document with so long an id is stored without a look at it. */
    @Test
    @Tag("soak")
    void oneThatWasNotLookedAtIsRefusedByNameAndTheGroupIsCopiedAgain() {
        Rewinding many = Rewinding.in(sandbox, "many");
        many.collection("fields")
                .withDocumentClass(RawBsonDocument.class)
                .insertMany(IntStream.range(0, 600)
                        .mapToObj(id -> id == 0 ? "'" + "x".repeat(2000) + "'" : id)
                        .map(id -> RawBsonDocument.parse("{_id: %s, a: 1, a: 2}".formatted(id)))
                        .toList());
        Snapshot before = many.remember();
        try (ClientSession session = many.restoring().client().startSession()) {
            session.withTransaction(
                    () -> many.collection("fields").updateMany(session, new BsonDocument(), Updates.unset("a")));
        }
        ClusterTime after = ClusterTime.of(new Judge(many.restoring().client()).time());

        Await.until(
                "the times are withdrawn",
                Duration.ofMinutes(6),
                () -> sandbox.cli().json("list").getList("withdrawn", Document.class, List.of()).stream()
                        .anyMatch(each -> "many.fields".equals(each.getString("only"))));
        sandbox.cli().json("get", "many.fields", "--id", "1", "--time", after.toString());
        assertThat(sandbox.cli()
                        .run("get", "many.fields", "--id", "x".repeat(2000), "--time", after.toString())
                        .status())
                .isNotZero();
        Cli.Result refused = sandbox.cli().run("find", "many.fields", "--where", "{}", "--time", after.toString());
        assertThat(refused.status()).isEqualTo(3);
        sandbox.cli()
                .json(
                        "get",
                        "many.fields",
                        "--id",
                        "1",
                        "--time",
                        ClusterTime.of(before.time()).toString());

        Snapshot copied = many.remember();
        Await.until("no operation", () -> sandbox.cli().json("status").get("operation") == null);
        many.delete("fields", "{}");
        many.rewindTo(copied);
    }

    private static void replayUpdate(Rewinding db, int id, String diff) {
        BsonDocument change = BsonDocument.parse("{$v: 2, diff: %s}".formatted(diff));
        db.replay(Fields.of("op", "u", "ns", db.db() + ".fields", "o2", Fields.of("_id", id), "o", change));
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
}
