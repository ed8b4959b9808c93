package cutline.selfcheck;

import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.mongo.ErrorCodes;
import cutline.mongo.RawCursor;
import cutline.run.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * Picks documents that were written lately. It reads the member's oplog for itself, and not the stored log, so that a write
 * which the log left out is picked too.
 */
final class RecentWrites {
    /** Updates have a search of their own, as the fold has most to get wrong there, and inserts would crowd them out. */
    private static final List<BsonDocument> SEARCHES = List.of(
            BsonDocument.parse("{$or: [{op: 'u'}, {'o.applyOps.op': 'u'}]}"),
            BsonDocument.parse("{op: {$in: ['i', 'd', 'c']}}"));

    private static final BsonDocument IDS_ONLY = BsonDocument.parse("""
            {op: 1, ui: 1, 'o._id': 1, 'o2._id': 1,
             'o.applyOps.op': 1, 'o.applyOps.ui': 1, 'o.applyOps.o._id': 1, 'o.applyOps.o2._id': 1}""");
    private static final int ENTRIES_IN_A_BATCH = 200;
    private static final int MOST_WRITES_IN_A_SEARCH = 4_000;
    private static final int MAX_TIME_MS = 1_500;
    private static final int LONGEST_ID_BYTES = 1_024;

    /** @param id as {@code {_id: value}} */
    record Written(UUID collection, byte[] id) {}

    private record Form(UUID collection, String op, boolean whole) {}

    private final Map<Form, List<Written>> byForm = new LinkedHashMap<>();
    private final Set<Key> picked = new HashSet<>();
    private int writes;

    private RecentWrites() {}

    /** Each collection's inserts, diffs, replacements and deletes take turns, so any first few are of many forms. */
    static List<Written> since(ClusterTime after, MemberSnapshot member) {
        RecentWrites recent = new RecentWrites();
        SEARCHES.forEach(search -> recent.search(search, after, member));

        List<List<Written>> forms = new ArrayList<>(recent.byForm.values());
        Collections.shuffle(forms);
        forms.forEach(Collections::shuffle);
        List<Written> inTurn = new ArrayList<>();
        while (!forms.isEmpty()) {
            forms.forEach(form -> inTurn.add(form.removeLast()));
            forms.removeIf(List::isEmpty);
        }
        return inTurn;
    }

    private void search(BsonDocument search, ClusterTime after, MemberSnapshot member) {
        BsonDocument filter = Fields.of(
                "ts", Fields.of("$gt", after.bson(), "$lte", member.time().bson()));
        filter.putAll(search);
        BsonDocument batch = Fields.of("batchSize", ENTRIES_IN_A_BATCH);
        BsonDocument find =
                Fields.of("find", "oplog.rs", "filter", filter, "projection", IDS_ONLY, "maxTimeMS", MAX_TIME_MS);
        find.putAll(batch);

        writes = 0;
        try (RawCursor cursor = member.server().open("local", find)) {
            cursor.batchInPlace().forEach(this::add);
            while (cursor.hasMore() && writes < MOST_WRITES_IN_A_SEARCH) {
                cursor.advance(batch);
                cursor.batchInPlace().forEach(this::add);
            }
        } catch (MongoException e) {
            if (e.getCode() != ErrorCodes.TIME_LIMIT) {
                throw e;
            }
        }
    }

    private void add(RawDocument entry) {
        Field object = entry.find("o");
        if (object == null || writes++ >= MOST_WRITES_IN_A_SEARCH) {
            return;
        }
        String op = entry.require("op").string();
        if (op.equals("c")) {
            Field batch = object.document().find("applyOps");
            if (batch != null) {
                batch.document().forEach(inner -> add(inner.document()));
            }
            return;
        }

        Field collection = entry.find("ui");
        Field target = op.equals("u") ? entry.find("o2") : object;
        Field id = target == null ? null : target.document().find("_id");
        if (collection != null
                && target != null
                && id != null
                && id.end() - id.start() <= LONGEST_ID_BYTES
                && picked.add(Key.of(collection.uuid(), SortKey.of(id)))) {
            Form form = new Form(collection.uuid(), op, object.document().find("_id") != null);
            byForm.computeIfAbsent(form, _ -> new ArrayList<>())
                    .add(new Written(collection.uuid(), Ids.only(target.document())));
        }
    }
}
