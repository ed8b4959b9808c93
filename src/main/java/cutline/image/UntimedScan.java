package cutline.image;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.MemberOplog;
import cutline.mongo.RawCursor;
import cutline.run.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * Reads a capped collection exactly on MongoDB 7.0, which refuses to do so at a snapshot.
 *
 * <p>A majority read sees each document as it was at some time between the majority points before and after the read.
 * If the oplog shows no update of the document in between, it is dated at the earlier point: an insert or delete in
 * between comes later in the fold, and overrides it. A document that was updated is read again, alone, until it holds
 * still.
 */
record UntimedScan(Scanner scanner, CollectionToCopy source) {
    private record Dated(byte[] document, ClusterTime time) {}

    private record Reading(
            List<byte[]> batch, BsonDocument reply, boolean more, ClusterTime time, Predicate<Key> updated) {}

    void scan(Walk walk, BatchSize batchSize, Scanner.Sink sink) {
        while (!walk.isDone()) {
            Optional<List<Dated>> piece = scanner.attempt(source, () -> readPiece(walk, batchSize));
            if (piece.isEmpty()) {
                return;
            }
            for (Iterator<Dated> rest = piece.get().iterator(); rest.hasNext(); ) {
                Dated dated = rest.next();
                List<RawDocument> one = List.of(RawDocument.of(dated.document()));
                if (rest.hasNext()) {
                    sink.acceptPart(one, dated.time());
                } else {
                    sink.accept(one, dated.time());
                }
            }
        }
    }

    private List<Dated> readPiece(Walk walk, BatchSize batchSize) {
        BsonDocument query = walk.query();
        query.putAll(batchSize.option(walk));
        Reading reading = read(query);
        List<Dated> piece = new ArrayList<>();
        for (byte[] document : reading.batch()) {
            if (walk.readsValues() && reading.updated().test(keyOf(document))) {
                readAlone(document).ifPresent(piece::add);
            } else {
                piece.add(new Dated(document, reading.time()));
            }
        }
        batchSize.learn(
                reading.batch().size(),
                reading.batch().stream().mapToLong(bytes -> bytes.length).sum());
        List<RawDocument> batch = Lists.transform(reading.batch(), RawDocument::of);
        if (walk.advance(batch, reading.reply(), reading.more()).size() < batch.size()) {
            Key repeated = keyOf(reading.batch().getFirst()); // A walk by id starts at the last one that it read.
            piece.removeIf(dated -> keyOf(dated.document()).equals(repeated));
        }
        return piece;
    }

    private Optional<Dated> readAlone(byte[] document) {
        Key key = keyOf(document);
        while (true) {
            Reading reading = read(new BsonDocument("filter", new RawBsonDocument(Ids.only(document))));
            if (!reading.updated().test(key)) {
                return reading.batch().stream()
                        .filter(found -> keyOf(found).equals(key))
                        .findAny()
                        .map(found -> new Dated(found, reading.time()));
            }
            scanner.retries().heldLease().progressed();
        }
    }

    private Reading read(BsonDocument query) {
        Snapshots snapshots = scanner.snapshots();
        ClusterTime before = snapshots.now();
        try (RawCursor cursor = snapshots.openUntimed(source, query)) {
            Predicate<Key> updated = updatedBetween(before, snapshots.now());
            return new Reading(cursor.batch(), cursor.reply(), cursor.hasMore(), before, updated);
        }
    }

    /** If the oplog cannot tell, any of them may have been. */
    private Predicate<Key> updatedBetween(ClusterTime after, ClusterTime through) {
        Set<Key> updated = new HashSet<>();
        BsonDocument own = Fields.of("op", "u", "ui", source.uuid());
        BsonDocument match = Fields.of("$or", List.of(own, Fields.of("o.applyOps", Fields.of("$elemMatch", own))));
        MemberOplog oplog = MemberOplog.of(scanner.snapshots().server()).committedThrough(through);
        boolean whole = oplog.search(Range.openClosed(after, after.max(through)), match, List.of(), bytes -> {
            BsonDocument entry = new RawBsonDocument(bytes);
            List<BsonDocument> updates = entry.containsKey("o2") ? List.of(entry) : batched(entry);
            updates.forEach(update ->
                    updated.add(Key.of(source.uuid(), SortKey.ofId(RawDocument.of(update.getDocument("o2"))))));
        });
        return key -> !whole || updated.contains(key);
    }

    /** Another collection's update may be among these, which costs no more than a second read. */
    private static List<BsonDocument> batched(BsonDocument entry) {
        return entry.getDocument("o").getArray("applyOps").stream()
                .map(BsonValue::asDocument)
                .filter(operation -> operation.getString("op").getValue().equals("u"))
                .toList();
    }

    private Key keyOf(byte[] document) {
        return Key.of(source.uuid(), SortKey.ofId(document));
    }
}
