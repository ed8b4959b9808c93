package cutline.rebuild;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.past.StoredGroups;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * Finds, in the healthy groups' oplogs, every transaction that they committed with the lost shard, and that its log lacks. One
 * counts unless a healthy coordinator shows that the lost shard had no part. So one that only read there is listed too.
 */
record TornTransactions(HealthyGroups groups, StoredGroups stored, String lost, LogEnd end) {
    /** From a transaction's first entry to its commit. A server aborts it after a minute, unless it is prepared. */
    private static final Duration LONGEST_COMMIT = Duration.ofMinutes(10);

    private static final BsonDocument NEEDED_FIELDS = BsonDocument.parse("""
            {$project: {lsid: 1, txnNumber: 1, 'o._id': 1, 'o.commitTimestamp': 1,
                'o.applyOps': {op: 1, ns: 1, 'o._id': 1, 'o2._id': 1}}}""");

    /** Whether every transaction of the lost shard has ended on the healthy groups, so that the list will be whole. */
    boolean areAllDecided() {
        List<BsonDocument> waiting = groups.find(StrandedTransactions.COORDINATORS, Fields.of("participants", lost));
        Set<Long> prepared = StrandedTransactions.preparedIds(groups);
        return waiting.stream()
                .allMatch(row -> row.containsKey("decision")
                        && !prepared.contains(StrandedTransactions.idOf(row.getDocument("_id"))));
    }

    /** In order of time. Some have no documents, as they only read on the healthy groups. All had ended by {@code until}. */
    List<TornTransaction> list(ClusterTime until) {
        long[] unaffected = withoutLostShard();
        Set<Long> logged = stored.commitsAfter(lost, end.settled()).keySet();

        Map<Long, BsonDocument> commits = new ConcurrentHashMap<>();
        BsonDocument match = Fields.of(
                "op", "c", "o.commitTimestamp", Fields.of("$gt", end.settled().bson(), "$lte", until.bson()));
        groups.fromEach((shard, primary) -> {
            search(shard, primary, end.settled(), match, entry -> {
                long id = StrandedTransactions.idOf(entry);
                if (Arrays.binarySearch(unaffected, id) < 0 && !logged.contains(id)) {
                    commits.put(id, entry);
                }
            });
            return List.of();
        });

        Multimap<Long, TornTransaction.Written> written = documentsOf(commits);
        return commits.entrySet().stream()
                .map(commit -> new TornTransaction(
                        commitTimeOf(commit.getValue()),
                        commit.getValue().getDocument("lsid"),
                        commit.getValue().getNumber("txnNumber").longValue(),
                        List.copyOf(written.get(commit.getKey()))))
                .sorted(Comparator.comparing(TornTransaction::time))
                .toList();
    }

    /** Their ids, in order. There may be millions. */
    private long[] withoutLostShard() {
        BsonDocument match = Fields.of(
                "ns",
                "config." + StrandedTransactions.COORDINATORS,
                "op",
                "i",
                "o.participants",
                Fields.of("$ne", lost));
        return groups
                .fromEach((_, primary) -> {
                    LongStream.Builder ids = LongStream.builder();
                    searchEarlier(
                            primary,
                            match,
                            entry -> ids.add(StrandedTransactions.idOf(
                                    entry.getDocument("o").getDocument("_id"))));
                    return List.of(ids.build());
                })
                .stream()
                .flatMapToLong(ids -> ids)
                .sorted()
                .toArray();
    }

    private Multimap<Long, TornTransaction.Written> documentsOf(Map<Long, BsonDocument> commits) {
        Multimap<Long, TornTransaction.Written> written =
                Multimaps.synchronizedSetMultimap(LinkedHashMultimap.create());
        Set<BsonBinary> sessions = commits.values().stream()
                .map(entry -> entry.getDocument("lsid").getBinary("id"))
                .collect(Collectors.toSet());
        BsonDocument match =
                Fields.of("op", "c", "o.applyOps", Fields.of("$exists", true), "lsid.id", Fields.of("$in", sessions));
        groups.fromEach((_, primary) -> {
            searchEarlier(primary, match, entry -> {
                long id = StrandedTransactions.idOf(entry);
                if (commits.containsKey(id)) {
                    entry.getDocument("o")
                            .getArray("applyOps")
                            .forEach(write ->
                                    writtenBy(write.asDocument()).ifPresent(document -> written.put(id, document)));
                }
            });
            return List.of();
        });
        return written;
    }

    private static Optional<TornTransaction.Written> writtenBy(BsonDocument write) {
        BsonDocument holder = write.getDocument(Fields.text(write, "op").equals("u") ? "o2" : "o", new BsonDocument());
        return Optional.ofNullable(holder.get("_id"))
                .map(id -> new TornTransaction.Written(Fields.text(write, "ns"), new BsonDocument("_id", id)));
    }

    /** For the entries that come before a commit. If the oldest are gone, more transactions are listed, with fewer documents. */
    private void searchEarlier(Endpoint primary, BsonDocument match, Consumer<BsonDocument> visitor) {
        ClusterTime from = ClusterTime.endOfSecond(end.settled().instant().minus(LONGEST_COMMIT));
        MemberOplog oplog = MemberOplog.of(primary);
        if (!visit(primary, from.max(oplog.start()), match, visitor)
                && oplog.start().isAfter(end.settled())) {
            throw tooShort("a healthy shard", end.settled());
        }
    }

    /** Refuses if the group's oplog no longer reaches back to {@code from}. */
    static void search(
            String shard, Endpoint primary, ClusterTime from, BsonDocument match, Consumer<BsonDocument> visitor) {
        if (!visit(primary, from, match, visitor)) {
            throw tooShort(shard, from);
        }
    }

    private static boolean visit(
            Endpoint primary, ClusterTime from, BsonDocument match, Consumer<BsonDocument> visitor) {
        return MemberOplog.of(primary)
                .search(
                        Range.atLeast(from),
                        match,
                        List.of(NEEDED_FIELDS),
                        entry -> visitor.accept(RawDocument.of(entry).decode()));
    }

    private static Refused tooShort(String shard, ClusterTime from) {
        return Rebuilds.beyondRebuild("the oplog of " + shard + " no longer reaches back to " + from.describe()
                + ", so it cannot tell which transactions were committed");
    }

    static ClusterTime commitTimeOf(BsonDocument entry) {
        return ClusterTime.of(entry.getDocument("o").getTimestamp("commitTimestamp"));
    }
}
