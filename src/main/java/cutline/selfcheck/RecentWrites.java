package cutline.selfcheck;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.ErrorCodes;
import cutline.mongo.MemberOplog;
import cutline.run.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * Picks documents that were written lately. It reads the member's oplog for itself, and not the stored log, so that a write
 * which the log left out is picked too. A fold goes wrong on a form of write that nobody thought of, so the member groups the
 * writes by form, and rare forms come first.
 */
final class RecentWrites {
    /** Together they take the member about a second. Updates have a search of their own, or a bulk load would hide them. */
    private static final int MOST_UPDATES = 50_000;

    private static final int MOST_OTHER_WRITES = 10_000;
    private static final int MOST_FORMS = 500;
    private static final int MAX_TIME_MS = 5_000;
    private static final int LONGEST_ID_BYTES = 1_024;

    private static final BsonArray EACH_WRITE = BsonArray.parse("""
            [{$unwind: {path: '$o.applyOps', preserveNullAndEmptyArrays: true}},
             {$replaceWith: {$cond: [{$eq: ['$op', 'c']}, {$ifNull: ['$o.applyOps', {}]}, '$$ROOT']}}]""");

    private static final BsonDocument WITH_ID =
            BsonDocument.parse("{$set: {id: {$cond: [{$eq: ['$op', 'u']}, {_id: '$o2._id'}, {_id: '$o._id'}]}}}");

    /** An update's form is the names in its replacement, or its diff's sections and the names that it deletes. */
    private static final BsonDocument BY_FORM = BsonDocument.parse("""
            {$group: {
              _id: {collection: '$ui', op: '$op', names: {$cond: [{$ne: ['$op', 'u']}, [], {$map: {in: '$$this.k', input: {$cond: [
                {$eq: [{$type: '$o._id'}, 'missing']},
                {$concatArrays: [{$objectToArray: '$o.diff'}, {$objectToArray: {$ifNull: ['$o.diff.d', {}]}}]},
                {$objectToArray: '$o'}]}}}]}},
              count: {$sum: 1},
              ids: {$firstN: {n: 25, input: '$id'}}}}""");

    /** @param id as {@code {_id: value}} */
    record Written(UUID collection, byte[] id) {}

    private final MemberSnapshot member;
    private final ClusterTime after;
    private final List<Deque<Written>> forms = new ArrayList<>();
    private final Set<Key> picked = new HashSet<>();

    private RecentWrites(ClusterTime after, MemberSnapshot member) {
        this.member = member;
        this.after = after;
    }

    /** The forms take turns, so any first few are of many forms. */
    static List<Written> since(ClusterTime after, MemberSnapshot member) {
        RecentWrites recent = new RecentWrites(after, member);
        recent.search(List.of("u"), MOST_UPDATES);
        recent.search(List.of("i", "d"), MOST_OTHER_WRITES);

        List<Written> inTurn = new ArrayList<>();
        while (recent.forms.removeIf(Deque::isEmpty) || !recent.forms.isEmpty()) {
            recent.forms.forEach(form -> inTurn.add(form.remove()));
        }
        return inTurn;
    }

    private void search(List<String> ops, int most) {
        BsonDocument isWanted = Fields.of("$in", ops);
        BsonDocument match = Fields.of("$or", List.of(Fields.of("op", isWanted), Fields.of("o.applyOps.op", isWanted)));
        List<BsonDocument> pipeline = new ArrayList<>(Lists.transform(EACH_WRITE, BsonValue::asDocument));
        pipeline.addAll(List.of(
                Fields.of("$match", Fields.of("op", isWanted)),
                Fields.of("$limit", most),
                WITH_ID,
                Fields.of(
                        "$match",
                        Fields.of(
                                "$expr", Fields.of("$lte", List.of(Fields.of("$bsonSize", "$id"), LONGEST_ID_BYTES)))),
                BY_FORM,
                Fields.of("$sort", Fields.of("count", 1)),
                Fields.of("$limit", MOST_FORMS),
                Fields.of("$project", Fields.of("_id", 0, "collection", "$_id.collection", "ids", 1))));
        try {
            MemberOplog.of(member.server())
                    .with("maxTimeMS", MAX_TIME_MS)
                    .remaining(
                            Range.openClosed(after, after.max(member.time())),
                            match,
                            pipeline,
                            form -> add(RawDocument.of(form)));
        } catch (MongoException e) {
            if (e.getCode() != ErrorCodes.TIME_LIMIT) {
                throw e;
            }
        }
    }

    private void add(RawDocument form) {
        Field collection = form.find("collection");
        Deque<Written> writes = new ArrayDeque<>();
        for (Field each : form.require("ids").document()) {
            RawDocument id = each.document();
            if (collection != null
                    && id.find("_id") != null
                    && picked.add(Key.of(collection.uuid(), SortKey.ofId(id)))) {
                writes.add(new Written(collection.uuid(), id.copy()));
            }
        }
        forms.add(writes);
    }
}
