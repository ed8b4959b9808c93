package cutline.restore;

import com.google.common.collect.Multiset;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import cutline.bson.Fields;
import cutline.bson.RandomUpdates;
import cutline.bson.RandomValues;
import cutline.restore.MixedCluster.Kind;
import cutline.restore.MixedCluster.Place;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;

/** One client's seeded writes. Shard keys are made of {@code k}, unique keys of {@code u}, and {@code t} expires. */
final class MixedWrites {
    enum Write {
        INSERT,
        INSERT_ANY_ID,
        BATCH,
        UPDATE,
        UPDATE_MANY,
        UPDATE_ELEMENTS,
        UPSERT,
        MERGE,
        FIND_AND_MODIFY,
        FIND_AND_REPLACE,
        DELETE,
        DELETE_MANY,
        REINSERT,
        SHARD_KEY,
        TRADE_UNIQUE,
        TRANSACTION,
        ABORTED_TRANSACTION,
        MEASURE,
        EDIT_SERIES
    }

    static final int KEYS = 100;

    private static final AtomicInteger SERIAL = new AtomicInteger(1_000_000);
    private static final Set<Kind> TRANSACTIONAL = EnumSet.of(Kind.PLAIN, Kind.SHARDED);

    private final MixedCluster cluster;
    private final Random random;
    private final RandomValues values;
    private final RandomUpdates updates;
    private final Multiset<String> accepted;

    MixedWrites(MixedCluster cluster, Random random, Multiset<String> accepted) {
        this.cluster = cluster;
        this.random = random;
        this.values = new RandomValues(random);
        this.updates = new RandomUpdates(values);
        this.accepted = accepted;
    }

    /** Returns the time of the write, unless the server refused it, as it does many. */
    Optional<BsonTimestamp> next() {
        Write write = values.oneOf(List.of(Write.values()));
        try (ClientSession session = cluster.client().startSession()) {
            cluster.write(() -> perform(write, session));
            accepted.add(write.name());
            return Optional.ofNullable(session.getOperationTime());
        } catch (MongoException e) {
            return Optional.empty();
        }
    }

    List<BsonDocument> documents(int count) {
        return Stream.generate(this::document).limit(count).toList();
    }

    private void perform(Write write, ClientSession session) {
        MongoCollection<BsonDocument> target =
                pick(cluster.isVersion7() ? TRANSACTIONAL : EnumSet.of(Kind.PLAIN, Kind.SHARDED, Kind.CAPPED));
        switch (write) {
            case INSERT -> target.insertOne(session, document());
            case INSERT_ANY_ID -> cluster.reusingIds(target, () -> insertAnyId(session, target));
            case BATCH ->
                target.insertMany(session, documents(random.nextInt(2, 12)), new InsertManyOptions().ordered(false));
            case UPDATE -> update(session, target);
            case UPDATE_MANY -> target.updateMany(session, someKeys(), Updates.inc("seen", 1));
            case UPDATE_ELEMENTS ->
                target.updateOne(
                        session,
                        sample(target),
                        Updates.set("g.$[small]", random.nextInt(9)),
                        new UpdateOptions().arrayFilters(List.of(Filters.lt("small", 3))));
            case UPSERT -> upsert(session, target);
            case MERGE -> merge(session, pick(EnumSet.of(Kind.PLAIN)));
            case FIND_AND_REPLACE -> {
                BsonDocument found = sample(target);
                target.findOneAndReplace(session, found, replacement(found, updates.document(found.get("_id"))));
            }
            case FIND_AND_MODIFY ->
                target.findOneAndUpdate(session, sample(target), Updates.push("trail", values.value()));
            case DELETE -> target.deleteOne(session, sample(target));
            case DELETE_MANY -> target.deleteMany(session, Filters.eq("k", random.nextInt(KEYS)));
            case REINSERT -> cluster.reusingIds(target, () -> reinsert(session, target));
            case SHARD_KEY -> changeShardKey(session, pick(EnumSet.of(Kind.SHARDED)));
            case TRADE_UNIQUE -> trade(session, target);
            case TRANSACTION, ABORTED_TRANSACTION -> transact(session, write == Write.TRANSACTION);
            case MEASURE ->
                pick(EnumSet.of(Kind.SERIES))
                        .insertMany(
                                session,
                                Stream.generate(this::measurement).limit(8).toList());
            case EDIT_SERIES -> editSeries(session, pick(EnumSet.of(Kind.SERIES)));
        }
    }

    /** A shard refuses only the ids that it holds itself, so this looks on the others. */
    private void insertAnyId(ClientSession session, MongoCollection<BsonDocument> target) {
        BsonValue id = values.value();
        Bson same = new BsonDocument("_id", new BsonDocument("$eq", id));
        if (target.withReadConcern(ReadConcern.SNAPSHOT).find(same).first() != null) {
            throw new MongoException("the id is taken");
        }
        target.insertOne(session, updates.document(id));
    }

    private void update(ClientSession session, MongoCollection<BsonDocument> target) {
        BsonDocument found = sample(target);
        BsonValue change = updates.update(found.get("_id"));
        if (change instanceof BsonArray stages) {
            target.updateOne(
                    session, found, stages.stream().map(BsonValue::asDocument).toList());
        } else if (change.asDocument().containsKey("_id")) {
            target.replaceOne(session, found, replacement(found, change.asDocument()));
        } else {
            target.updateOne(session, found, change.asDocument());
        }
    }

    private BsonDocument replacement(BsonDocument found, BsonDocument document) {
        document.putAll(found);
        document.remove(""); // An 8.0 router aborts on a replacement with an empty field name.
        if (random.nextInt(4) == 0) {
            document.remove("_id");
        }
        return document;
    }

    private void upsert(ClientSession session, MongoCollection<BsonDocument> target) {
        int serial = SERIAL.incrementAndGet();
        target.updateOne(
                session,
                Fields.of("u", serial, "k", random.nextInt(KEYS), "_id", serial),
                Updates.combine(Updates.setOnInsert("a", values.value()), Updates.inc("seen", 1)),
                new UpdateOptions().upsert(true));
    }

    private void merge(ClientSession session, MongoCollection<BsonDocument> target) {
        String whenMatched = values.oneOf(
                List.of("'replace'", "'merge'", "[{$replaceWith: {k: '$k', u: '$u', ballast: '$ballast', n: 1}}]"));
        // The collection may have been sharded since it was listed, and a shard then aborts as a router does.
        String document = whenMatched.equals("'replace'") ? "{$unsetField: {field: '', input: '$$ROOT'}}" : "'$$ROOT'";
        target.aggregate(
                        session,
                        List.of(
                                Aggregates.match(someKeys()),
                                BsonDocument.parse(
                                        "{$replaceWith: {$mergeObjects: [{merged: 1}, %s]}}".formatted(document)),
                                BsonDocument.parse("{$merge: {into: '%s', whenMatched: %s, whenNotMatched: 'discard'}}"
                                        .formatted(target.getNamespace().getCollectionName(), whenMatched))))
                .toCollection();
    }

    /** A number comes back as another type of number, which is the same id. */
    private void reinsert(ClientSession session, MongoCollection<BsonDocument> target) {
        BsonDocument found = sample(target);
        if (target.deleteOne(session, found).getDeletedCount() == 1) {
            BsonDocument again = updates.document(found.get("_id"));
            again.putAll(found);
            again.computeIfPresent(
                    "_id", (_, id) -> id.isInt32() ? new BsonDouble(id.asInt32().getValue()) : id);
            target.insertOne(session, again);
        }
    }

    private void changeShardKey(ClientSession session, MongoCollection<BsonDocument> target) {
        target.updateOne(
                session, Filters.and(sample(target), Filters.exists("k")), Updates.set("k", random.nextInt(KEYS)));
    }

    private void trade(ClientSession session, MongoCollection<BsonDocument> target) {
        BsonDocument giver = sample(target);
        BsonDocument taker = sample(target);
        BsonValue spare = new BsonInt32(SERIAL.incrementAndGet());
        target.updateOne(session, giver, Updates.set("u", spare));
        target.updateOne(session, taker, Updates.set("u", giver.get("u", BsonNull.VALUE)));
        target.updateOne(session, giver.clone().append("u", spare), Updates.set("u", taker.get("u", BsonNull.VALUE)));
    }

    /** It is prepared whenever it happens to write on two shards. */
    private void transact(ClientSession session, boolean commit) {
        session.startTransaction();
        for (int i = random.nextInt(1, 5); i > 0; i--) {
            MongoCollection<BsonDocument> target = pick(TRANSACTIONAL);
            switch (random.nextInt(5)) {
                case 0 -> target.insertMany(session, documents(3));
                case 1 -> target.updateMany(session, someKeys(), Updates.inc("seen", 1));
                case 2 -> reinsert(session, target);
                case 3 -> trade(session, target);
                default -> changeShardKey(session, target);
            }
        }
        if (commit) {
            session.commitTransaction();
        } else {
            session.abortTransaction();
        }
    }

    private void editSeries(ClientSession session, MongoCollection<BsonDocument> series) {
        Bson context = Filters.eq("m.site", random.nextInt(4));
        switch (random.nextInt(6)) {
            case 0 -> series.deleteMany(session, context);
            case 1, 2 -> series.deleteMany(session, Filters.eq("v", random.nextInt(KEYS)));
            default -> series.updateMany(session, context, Updates.set("m.tag", random.nextInt(3)));
        }
    }

    private BsonDocument document() {
        int serial = SERIAL.incrementAndGet();
        BsonValue id = switch (random.nextInt(3)) {
            case 0 -> new BsonInt32(serial);
            case 1 -> new BsonString("Id" + serial);
            default -> new BsonDocument("v", values.value()).append("n", new BsonInt32(serial));
        };
        return updates.document(id)
                .append("k", new BsonInt32(random.nextInt(KEYS)))
                .append("u", new BsonInt32(serial))
                .append("t", recently(20_000))
                .append("s", new BsonString(values.oneOf(List.of("côte", "Cote", "some words"))))
                .append("g", BsonArray.parse("[%d, 2]".formatted(random.nextInt(9))));
    }

    /** A value that changes its type closes the bucket. */
    private BsonDocument measurement() {
        return new BsonDocument("t", recently(values.oneOf(List.of(1_000, 100_000_000))))
                .append("m", new BsonDocument("site", new BsonInt32(random.nextInt(4))))
                .append("v", random.nextInt(20) == 0 ? new BsonString("off") : new BsonInt32(random.nextInt(KEYS)));
    }

    private BsonDateTime recently(int withinMs) {
        return new BsonDateTime(System.currentTimeMillis() - random.nextInt(withinMs));
    }

    private Bson someKeys() {
        return Filters.mod("k", 30, random.nextInt(30));
    }

    /** A filter for one document, with its whole shard key. */
    private static BsonDocument sample(MongoCollection<BsonDocument> target) {
        return target
                .aggregate(List.of(Aggregates.sample(1), Aggregates.project(Projections.include("k", "u"))))
                .into(new ArrayList<>())
                .stream()
                .findAny()
                .orElseThrow(() -> new MongoException("nothing to change"));
    }

    private MongoCollection<BsonDocument> pick(Set<Kind> kinds) {
        List<Place> places = cluster.places(kinds);
        if (places.isEmpty()) {
            throw new MongoException("nowhere to write");
        }
        Place place = values.oneOf(places);
        return Menagerie.collection(cluster.client(), place.db(), place.name());
    }
}
