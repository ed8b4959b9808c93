package cutline.checker.act;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;

import com.mongodb.MongoException;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.PushOptions;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import cutline.checker.Dice;
import cutline.checker.record.Key;
import cutline.checker.record.Names;
import cutline.checker.record.Seen;
import cutline.checker.record.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/** One client, with one request at a time. No other client writes its keys, so each key's writes have one order. */
final class Writer {
    static final int COUNT = 4;
    static final int HOT_KEYS = 40;
    private static final int TRAIL_LENGTH = 5;
    private static final int BADGES_EACH = 5;
    /** Each fits every document that the others can leave. N stands for a small number. */
    private static final List<String> CHANGES = List.of(
            "{$inc: {edits: {$numberLong: '1'}}}",
            "{$mul: {weight: N.5}, $min: {low: N}, $max: {high: 'N'}}",
            "{$bit: {flags: {xor: N}}, $currentDate: {seen: true, stamp: {$type: 'timestamp'}}}",
            "{$rename: {low: 'old.low', high: 'old.N'}}",
            "{$unset: {old: 1, weight: 1}, $setOnInsert: {born: N}}",
            "{$push: {stops: {$each: [{at: N}, {at: [N, 'N']}], $position: N, $slice: 6}}}",
            "{$pull: {stops: {at: N}}, $addToSet: {tags: N}}",
            "{$pop: {stops: -1}, $pullAll: {tags: [N]}}",
            "{$set: {'sizes.N.z': N, 'sizes.N.a': [[N], {}]}}");

    private static final AtomicInteger IDS = new AtomicInteger();
    private static final TransactionOptions MAJORITY =
            TransactionOptions.builder().writeConcern(WriteConcern.MAJORITY).build();

    private final Database database;
    private final int number;
    private final List<String> collections;
    private final Dice dice;

    /** It writes nothing to {@code spared}. */
    Writer(Database database, int number, @Nullable String spared, Dice dice) {
        this.database = database;
        this.number = number;
        this.collections = Stream.concat(Stream.of(Names.PARCELS), Names.WITHOUT_MONEY.stream())
                .filter(namespace -> !namespace.equals(spared))
                .toList();
        this.dice = dice;
    }

    Write writeAny() {
        Key key = ownKey(dice.pick(collections));
        if (key.namespace().equals(Names.ROUTES)) {
            return reroute(key);
        }
        MongoCollection<Document> collection = database.collection(key.namespace());
        return switch (dice.below(8)) {
            case 0 -> send(List.of(key), true, (session, _) -> collection.deleteOne(session, Ids.filter(key)));
            case 1 ->
                send(
                        List.of(key),
                        false,
                        (session, id) -> collection.replaceOne(
                                session,
                                Ids.filter(key),
                                shuffled(Database.document(key, id, dice)),
                                new ReplaceOptions().upsert(true)));
            // Photos stay out of transactions: they fill several batches, and only the first waits for a prepared one.
            case 2, 3 -> key.namespace().equals(Names.PHOTOS) ? touch(key) : transfer(key);
            case 4, 5 -> key.namespace().equals(Names.DEPOTS) ? takeBadge(key) : touch(key);
            case 6 -> rebuild(key);
            default -> touch(key);
        };
    }

    Write insertLate() {
        int id = IDS.incrementAndGet();
        Key key = new Key(Names.LATE, id);
        return send(
                id,
                List.of(key),
                false,
                (session, _) -> database.collection(Names.LATE).insertOne(session, Database.document(key, id, dice)));
    }

    private Write touch(Key key) {
        Document change = Document.parse(dice.pick(CHANGES).replace("N", "" + dice.below(TRAIL_LENGTH)));
        return send(List.of(key), false, (session, id) -> edit(session, key, id, change));
    }

    /** The server logs these pipelines as if they had moved or dropped {@code _id}. */
    private Write rebuild(Key key) {
        Document last = Document.parse(dice.pick(List.of(
                "{$unset: '_id'}",
                "{$project: {_id: 0, paid: 0}}",
                "{$replaceWith: {$mergeObjects: [{edits: 0}, '$$ROOT']}}")));
        return send(
                List.of(key),
                false,
                (session, id) -> database.collection(key.namespace())
                        .updateOne(
                                session,
                                Ids.filter(key),
                                List.of(
                                        new Document(
                                                "$set", new Document(Seen.NUMBER, key.id()).append(Seen.WRITE, id)),
                                        last),
                                new UpdateOptions().upsert(true)));
    }

    private Document shuffled(Document document) {
        Document result = new Document();
        dice.shuffled(List.copyOf(document.keySet())).forEach(name -> result.append(name, document.get(name)));
        return result;
    }

    /** Changes a shard key, which often moves the document to another shard. */
    private Write reroute(Key key) {
        MongoCollection<Document> routes = database.collection(Names.ROUTES);
        int depot = dice.below(Database.DEPOT_COUNT);
        return send(List.of(key), false, (session, id) -> {
            session.startTransaction(MAJORITY);
            for (Document route : routes.find(session, Ids.filter(key)).into(new ArrayList<>())) {
                routes.updateOne(
                        session,
                        and(Ids.filter(key), eq(Database.DEPOT, route.get(Database.DEPOT))),
                        Updates.combine(Updates.set(Seen.WRITE, id), Updates.set(Database.DEPOT, depot)));
            }
            session.commitTransaction();
        });
    }

    /** Moves a value under a unique index from one document to another, so a restore must not hold both at once. */
    private Write takeBadge(Key key) {
        int badge = dice.below(BADGES_EACH) * COUNT + number;
        List<Key> keys = new ArrayList<>(List.of(key));
        return send(keys, false, (session, id) -> {
            session.startTransaction(MAJORITY);
            Document holder = database.collection(Names.DEPOTS)
                    .find(session, eq(Database.BADGE, badge))
                    .first();
            if (holder != null) {
                keys.add(new Key(Names.DEPOTS, holder.getInteger(Seen.NUMBER)));
                edit(session, keys.getLast(), id, Updates.unset(Database.BADGE));
            }
            edit(session, key, id, Updates.set(Database.BADGE, badge));
            session.commitTransaction();
        });
    }

    /** Moves money between two accounts and edits a third document, usually on two shards. */
    private Write transfer(Key third) {
        Key from = ownKey(Names.ACCOUNTS);
        Key to = ownKey(Names.ACCOUNTS);
        int amount = 1 + dice.below(1_000);
        boolean aborts = dice.oneIn(10);
        return send(aborts ? List.of() : List.of(from, to, third), false, (session, id) -> {
            session.startTransaction(MAJORITY);
            edit(session, from, id, Updates.inc(Seen.BALANCE, -amount));
            edit(session, to, id, Updates.inc(Seen.BALANCE, amount));
            edit(session, third, id, Updates.set("paid", amount));
            if (aborts) {
                session.abortTransaction();
            } else {
                session.commitTransaction();
            }
        });
    }

    /** Neither the counter nor the trail survives being applied twice. */
    private void edit(ClientSession session, Key key, int id, Bson change) {
        Bson trail = Updates.pushEach("trail", List.of(id), new PushOptions().slice(-TRAIL_LENGTH));
        database.collection(key.namespace())
                .updateOne(
                        session,
                        Ids.filter(key),
                        Updates.combine(Updates.set(Seen.NUMBER, key.id()), Updates.set(Seen.WRITE, id), change, trail),
                        new UpdateOptions().upsert(true));
    }

    private Write send(List<Key> keys, boolean deletes, BiConsumer<ClientSession, Integer> request) {
        return send(IDS.incrementAndGet(), keys, deletes, request);
    }

    private Write send(int id, List<Key> keys, boolean deletes, BiConsumer<ClientSession, Integer> request) {
        BsonTimestamp after = new BsonTimestamp();
        try (ClientSession session = database.client().startSession()) {
            database.client().getDatabase("admin").runCommand(session, new Document("ping", 1));
            after = session.getClusterTime().getTimestamp("clusterTime");
            request.accept(session, id);
            return new Write(id, keys, deletes, after, session.getOperationTime(), Instant.now());
        } catch (MongoException e) {
            return new Write(id, keys, deletes, after, null, Instant.now());
        }
    }

    private Key ownKey(String namespace) {
        int keys = dice.oneIn(4) ? HOT_KEYS : database.keys(namespace);
        return new Key(namespace, dice.below(keys / COUNT) * COUNT + number);
    }
}
