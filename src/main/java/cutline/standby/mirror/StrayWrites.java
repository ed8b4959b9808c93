package cutline.standby.mirror;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.standby.protocol.Obstacle;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/** Finds in a shard's own oplog what other clients have written. The write block does not stop a privileged one. */
final class StrayWrites {
    private static final String FENCE = "admin.cutline.fence";
    private static final int ENTRIES_AT_ONCE = 200;
    private static final List<String> WRITES = List.of("i", "u", "d");
    private static final BsonRegularExpression OF_USERS = new BsonRegularExpression("^(?!(admin|config|local)\\.)");

    private static final BsonDocument SHOWN = BsonDocument.parse("""
            {ts: 1, op: 1, ns: 1, ui: 1, prevOpTime: 1, multiOpType: 1, fromMigrate: 1, 'o._id': 1, 'o2._id': 1,
             'o.applyOps': {op: 1, ns: 1, ui: 1, fromMigrate: 1, 'o._id': 1, 'o2._id': 1}}""");

    private final Hosts hosts;
    private final Endpoint primary;

    /** The mirror's own inserts that bear no mark of it, until the search meets them. */
    private final Multiset<MirrorPosition.Doubt> expected = ConcurrentHashMultiset.create();

    StrayWrites(Hosts hosts, Endpoint primary) {
        this.hosts = hosts;
        this.primary = primary;
    }

    /**
     * Call it before {@code document} is inserted outside a fenced transaction. If another client inserts the same id, there is
     * one entry more than expected, whichever comes first.
     */
    void expect(UUID collection, byte[] document) {
        expected.add(new MirrorPosition.Doubt(collection, new BsonBinary(Ids.only(document))));
    }

    /** For when a part of the oplog will not be searched. */
    void expectNone() {
        expected.clear();
    }

    /**
     * @param through how far the search came
     * @param redefined whether anyone, the mirror included, has run a command on a collection
     */
    record Found(ClusterTime through, List<MirrorPosition.Doubt> writes, boolean redefined) {}

    /** It may stop short of {@code end}, which a majority must hold. Throws {@link Obstacle} if the oplog has lost the start. */
    Found between(ClusterTime start, ClusterTime end) {
        BsonDocument single = Fields.of("op", Fields.of("$ne", "n"), "ns", OF_USERS);
        BsonDocument several = Fields.of("op", "c", "o.applyOps.0.ns", Fields.of("$exists", true, "$ne", FENCE));
        List<BsonDocument> entries = find(start, end, Fields.of("$or", List.of(single, several)));
        List<MirrorPosition.Doubt> writes = new ArrayList<>();
        boolean redefined = false;
        for (BsonDocument entry : entries) {
            for (BsonDocument operation :
                    continuesOwnTransaction(entry) ? List.<BsonDocument>of() : operationsOf(entry)) {
                if (Namespaces.isUserDatabase(
                                Name.parse(Fields.text(operation, "ns") + ".").db())
                        && operation.containsKey("ui")) {
                    if (!WRITES.contains(Fields.text(operation, "op"))) {
                        redefined = true;
                    } else if (!removesOrphans(entry, operation) && !isExpected(operation)) {
                        writes.add(doubtAbout(operation));
                    }
                }
            }
        }
        return new Found(
                entries.size() < ENTRIES_AT_ONCE ? end : OplogSince.timeOf(entries.getLast()), writes, redefined);
    }

    private List<BsonDocument> find(ClusterTime after, ClusterTime through, BsonDocument match) {
        BsonDocument bounded = Fields.of("$and", List.of(Fields.of("ts", Fields.of("$lte", through.bson())), match));
        OplogSince.Found found = new OplogSince(hosts, primary, after).search(bounded, SHOWN, ENTRIES_AT_ONCE);
        if (!found.whole()) {
            throw new Obstacle("its own oplog no longer goes back to " + after.describe()
                    + ", so nothing shows that no client wrote since");
        }
        return found.entries().stream().limit(ENTRIES_AT_ONCE).toList();
    }

    private boolean isExpected(BsonDocument write) {
        return Fields.text(write, "op").equals("i") && expected.remove(doubtAbout(write));
    }

    /** The range deleter begins before a promotion has ended. */
    private static boolean removesOrphans(BsonDocument entry, BsonDocument operation) {
        return Fields.text(operation, "op").equals("d")
                && (Fields.flag(entry, "fromMigrate", false) || Fields.flag(operation, "fromMigrate", false));
    }

    /** A transaction of over 16 MB takes several entries, and only the first has the fence. */
    private boolean continuesOwnTransaction(BsonDocument entry) {
        ClusterTime previous = ClusterTime.of(
                entry.getDocument("prevOpTime", new BsonDocument()).getTimestamp("ts", new BsonTimestamp()));
        return Fields.text(entry, "op").equals("c")
                && !entry.containsKey("multiOpType")
                && previous.isAfter(ClusterTime.MIN)
                && find(previous.previous(), previous, Fields.of("op", "c")).stream()
                        .anyMatch(earlier -> Fields.text(operationsOf(earlier).getFirst(), "ns")
                                        .equals(FENCE)
                                || continuesOwnTransaction(earlier));
    }

    private static List<BsonDocument> operationsOf(BsonDocument entry) {
        BsonDocument body = entry.getDocument("o");
        return Fields.text(entry, "op").equals("c") && body.isArray("applyOps")
                ? Lists.transform(body.getArray("applyOps"), BsonValue::asDocument)
                : List.of(entry);
    }

    private static MirrorPosition.Doubt doubtAbout(BsonDocument write) {
        BsonDocument subject = write.getDocument(Fields.text(write, "op").equals("u") ? "o2" : "o");
        return new MirrorPosition.Doubt(
                write.getBinary("ui").asUuid(),
                subject.containsKey("_id") ? new BsonBinary(Ids.only(RawDocument.of(subject))) : null);
    }
}
