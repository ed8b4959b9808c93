package cutline.checker.act;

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
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.conversions.Bson;

/** One client, with one request at a time. No other client writes its keys, so each key's writes have one order. */
final class Writer {
    static final int COUNT = 4;
    static final int HOT_KEYS = 40;
    private static final int TRAIL_LENGTH = 5;
    private static final AtomicInteger IDS = new AtomicInteger();
    private static final TransactionOptions MAJORITY =
            TransactionOptions.builder().writeConcern(WriteConcern.MAJORITY).build();

    private final Database database;
    private final int number;
    private final Dice dice;

    Writer(Database database, int number, Dice dice) {
        this.database = database;
        this.number = number;
        this.dice = dice;
    }

    Write writeAny() {
        Key key = ownKey(dice.pick(List.of(Names.PARCELS, Names.PARCELS, Names.SCANS, Names.DEPOTS)));
        MongoCollection<Document> collection = database.collection(key.namespace());
        return switch (dice.below(8)) {
            case 0 -> send(List.of(key), true, (session, _) -> collection.deleteOne(session, eq(key.id())));
            case 1 ->
                send(
                        List.of(key),
                        false,
                        (session, id) -> collection.replaceOne(
                                session,
                                eq(key.id()),
                                Database.document(key.id(), id, dice),
                                new ReplaceOptions().upsert(true)));
            case 2, 3 -> transfer(key);
            default -> send(List.of(key), false, (session, id) -> edit(session, key, id, Updates.inc("edits", 1L)));
        };
    }

    Write insertLate() {
        int id = IDS.incrementAndGet();
        return send(
                id,
                List.of(new Key(Names.LATE, id)),
                false,
                (session, _) -> database.collection(Names.LATE).insertOne(session, Database.document(id, id, dice)));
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
                        eq(key.id()),
                        Updates.combine(Updates.set(Seen.WRITE, id), change, trail),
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
        int keys = dice.oneIn(4) ? HOT_KEYS : Database.keys(namespace);
        return new Key(namespace, dice.below(keys / COUNT) * COUNT + number);
    }
}
