package cutline.restore.audit;

import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.oplog.Namespaces;
import cutline.restore.schema.TtlRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonRegularExpression;
import org.bson.BsonValue;

/** Looks in a group's oplog for writes that should not be there. */
public final class OplogWrites {
    private static final List<String> INDEX_COMMANDS =
            List.of("createIndexes", "startIndexBuild", "commitIndexBuild", "dropIndexes");

    private static final BsonDocument NAMES = Fields.of("ts", 1, "ns", 1, "o.applyOps.ns", 1);

    /** Each of a restore's own writes to live documents is logged together with one to such a table. */
    private static final BsonRegularExpression FENCES = new BsonRegularExpression("^admin\\.cutline\\.");

    private static final BsonDocument LIKE_EXPIRY =
            BsonDocument.parse("{txnNumber: {$exists: false}, $or: [{op: 'd'}, {'o.applyOps.op': 'd'}]}");

    /** A stale holder sets a cap once more, and the server logs that although nothing changes. */
    private static final BsonDocument SAME_CAP = BsonDocument.parse("""
            {'o.cappedSize': {$exists: true}, $expr: {$and: [
                {$eq: ['$o.cappedSize', '$o2.collectionOptions_old.size']},
                {$eq: [{$ifNull: ['$o.cappedMax', '$o2.collectionOptions_old.max']}, '$o2.collectionOptions_old.max']},
                {$setIsSubset: [
                    {$map: {input: {$objectToArray: '$o'}, in: '$$this.k'}}, ['collMod', 'cappedSize', 'cappedMax']]}]}}""");

    private OplogWrites() {}

    /** Describes the first write to the documents or indexes of {@code collections}, migrations aside. */
    public static Optional<String> first(OplogSince oplog, Set<UUID> collections) {
        return firstOf(oplog, writeTo(collections), indexChangeOn(collections));
    }

    public static Optional<String> firstOfIndexes(OplogSince oplog, Set<UUID> collections) {
        return describe(oplog.find(indexChangeOn(collections), NAMES, 1));
    }

    /** It proves nothing if it finds nothing, as the oplog may have lost its start. */
    public static Optional<String> firstOfApplications(OplogSince oplog) {
        return describe(oplog.stillOnPrimary(ofApplications(), NAMES, 1));
    }

    /** The first write to {@code collections} that is not a rewind's own, or that there may have been one. */
    public static Optional<String> firstOfClients(OplogSince oplog, Set<UUID> collections) {
        return firstOrDoubt(oplog, ofClients(collections));
    }

    /** Like {@link #firstOfApplications}, and without deletes outside a session: the oplog does not tell expiry's from a client's. */
    public static Optional<String> firstBesideExpiry(OplogSince oplog, Set<UUID> collections) {
        BsonDocument filter = ofClients(collections);
        filter.putAll(Fields.of("$nor", List.of(LIKE_EXPIRY)));
        return describe(firstNotOwn(new OplogSince(_ -> List.of(), oplog.primary(), oplog.time()), filter)
                .entries());
    }

    /** Like {@link #firstOfClients}, for transactions alone. A batch of inserts is logged much like one. */
    public static Optional<String> firstInTransaction(OplogSince oplog, Set<UUID> collections) {
        BsonDocument filter = ofClients(collections);
        filter.putAll(Fields.of(
                "op",
                ClientWrites.COMMAND,
                "txnNumber",
                Fields.of("$exists", true),
                "multiOpType",
                Fields.of("$exists", false)));
        return firstOrDoubt(oplog, filter);
    }

    /** Stands where a change would be described. */
    static String doubt(OplogSince oplog) {
        return "perhaps, as no oplog reaches back to " + oplog.time();
    }

    private static BsonDocument ofClients(Set<UUID> collections) {
        BsonDocument filter = Fields.of("o.applyOps.ns", Fields.of("$not", FENCES));
        filter.putAll(ClientWrites.entriesWith(writeTo(collections)));
        return filter;
    }

    private static Optional<String> firstOrDoubt(OplogSince oplog, BsonDocument filter) {
        OplogSince.Found found = firstNotOwn(oplog, filter);
        return describe(found.entries()).or(() -> found.whole() ? Optional.empty() : Optional.of(doubt(oplog)));
    }

    /** A transaction of over 16 MB takes several entries, and only one of them shows that it is a restore's. */
    private static OplogSince.Found firstNotOwn(OplogSince oplog, BsonDocument filter) {
        OplogSince.Found first = oplog.search(filter, NAMES, 1);
        Set<BsonValue> own = first.entries().isEmpty() ? Set.of() : sessionsOfOwnLargeTransactions(oplog);
        return own.isEmpty()
                ? first
                : oplog.search(Fields.of("$and", List.of(filter), "lsid.id", Fields.of("$nin", own)), NAMES, 1);
    }

    private static Set<BsonValue> sessionsOfOwnLargeTransactions(OplogSince oplog) {
        BsonDocument present = Fields.of("$exists", true);
        BsonDocument filter = Fields.of("o.applyOps.ns", FENCES, "lsid", present);
        filter.putAll(Fields.of("$or", List.of(Fields.of("o.partialTxn", present), Fields.of("o.count", present))));
        return oplog.search(filter, Fields.of("lsid", 1), 0).entries().stream()
                .map(entry -> entry.getDocument("lsid").getBinary("id"))
                .collect(Collectors.toSet());
    }

    /** Matches the writes to any collection that is neither the server's nor Cutline's own. */
    static BsonDocument ofApplications() {
        return ClientWrites.entriesWith(ClientWrites.toApplications());
    }

    private static BsonDocument indexChangeOn(Set<UUID> collections) {
        List<BsonDocument> ofIndexes = INDEX_COMMANDS.stream()
                .map(command -> Fields.of("o." + command, Fields.of("$exists", true)))
                .toList();
        return commandOn(collections, ofIndexes, builtLast());
    }

    /** Describes the first change of any kind that {@code collections} had before they were renamed into place. */
    public static Optional<String> firstInStaging(OplogSince oplog, Set<UUID> collections) {
        BsonRegularExpression staging = new BsonRegularExpression(Pattern.quote(Namespaces.STAGING_PREFIX));
        List<BsonDocument> naming = Stream.concat(
                        INDEX_COMMANDS.stream().map(command -> "o." + command),
                        Stream.of("o.collMod", "o.to", "o2.shardCollection", "o2.refineCollectionShardKey"))
                .map(field -> Fields.of(field, staging))
                .toList();
        BsonDocument command = ClientWrites.to(collections, List.of(ClientWrites.COMMAND, "n"));
        command.putAll(Fields.of("$or", naming, "$nor", List.of(SAME_CAP)));
        return firstOf(oplog, writeTo(collections).append("ns", staging), command);
    }

    /** The commands that {@link #first} passes over, because the restore sends their like: it is for the caller to judge them. */
    public static List<BsonDocument> optionChanges(OplogSince oplog, Set<UUID> collections) {
        List<BsonDocument> kinds = new ArrayList<>(builtLast());
        kinds.add(Fields.of("o.collMod", Fields.of("$exists", true)));
        BsonDocument filter = commandOn(collections, kinds, List.of(SAME_CAP));
        return oplog.find(filter, Fields.of("ts", 1, "ui", 1, "o", 1), 0);
    }

    private static BsonDocument writeTo(Set<UUID> collections) {
        return ClientWrites.to(collections, ClientWrites.OF_DOCUMENTS);
    }

    private static BsonDocument commandOn(Set<UUID> collections, List<BsonDocument> anyOf, List<BsonDocument> noneOf) {
        BsonDocument command = ClientWrites.to(collections, List.of(ClientWrites.COMMAND));
        command.putAll(Fields.of("$or", anyOf, "$nor", noneOf));
        return command;
    }

    private static Optional<String> firstOf(OplogSince oplog, BsonDocument write, BsonDocument command) {
        BsonDocument filter = Fields.of("$or", List.of(ClientWrites.entriesWith(write), command));
        return describe(oplog.find(filter, NAMES, 1));
    }

    private static Optional<String> describe(List<BsonDocument> entries) {
        return entries.stream()
                .findFirst()
                .map(entry -> "a write to " + namespace(entry) + " at " + OplogSince.timeOf(entry));
    }

    /** The one kind of index that the restore itself builds during the switch; see {@link TtlRules#isBuiltLast}. */
    private static List<BsonDocument> builtLast() {
        BsonDocument present = Fields.of("$exists", true);
        // A viewless series has no telling name. Such a range holds the keys that start with a bound of its buckets.
        return Stream.of("control.min", "control.max")
                .map(bound -> Fields.of("$gt", Fields.of(bound + ".", 1), "$lt", Fields.of(bound + "/", 1)))
                .flatMap(key -> Stream.of(
                        Fields.of("o.createIndexes", present, "o.key", key, "o." + TtlRules.SECONDS, present),
                        Fields.of("o.createIndexes", present, "o.spec.key", key, "o.spec." + TtlRules.SECONDS, present),
                        Fields.of(
                                "o.startIndexBuild",
                                present,
                                "o.indexes.key",
                                key,
                                "o.indexes." + TtlRules.SECONDS,
                                present),
                        Fields.of(
                                "o.commitIndexBuild",
                                present,
                                "o.indexes.key",
                                key,
                                "o.indexes." + TtlRules.SECONDS,
                                present)))
                .toList();
    }

    private static String namespace(BsonDocument entry) {
        BsonDocument body = entry.getDocument("o", new BsonDocument());
        return Fields.text(
                body.isArray("applyOps") ? body.getArray("applyOps").get(0).asDocument() : entry, "ns");
    }
}
