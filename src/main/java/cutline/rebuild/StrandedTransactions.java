package cutline.rebuild;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import cutline.archive.LogPosition;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.mongo.ServerErrors;
import cutline.oplog.Decision;
import cutline.oplog.LoggedTransaction;
import cutline.past.StoredGroups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Decides the transactions that are prepared on healthy groups, and that the lost shard coordinated. One is committed if any
 * group is known to have committed it, and otherwise aborted. So all groups agree, however often this is repeated.
 *
 * @param stillLost throws unless the shard has yet to open. A leader that was frozen would take its new transactions for stranded
 */
public record StrandedTransactions(HealthyGroups groups, StoredGroups stored, String lost, Runnable stillLost) {
    static final String COORDINATORS = "transaction_coordinators";

    private record Prepared(String shard, Endpoint primary, BsonDocument session, long number, ClusterTime at) {
        long id() {
            return LoggedTransaction.idOf(session, number);
        }
    }

    /** Returns what there is to tell. */
    List<String> decide() {
        List<Prepared> stranded = find();
        if (stranded.isEmpty()) {
            return List.of();
        }
        Map<Long, ClusterTime> commits = knownCommits(stranded);
        stillLost.run();
        for (Prepared transaction : stranded) {
            send(transaction, commits.get(transaction.id()));
        }

        Set<Long> ids = stranded.stream().map(Prepared::id).collect(Collectors.toSet());
        int committed = Sets.intersection(ids, commits.keySet()).size();
        return List.of("Of " + Units.count(ids.size(), "prepared transaction") + " that waited for " + lost
                + ", it committed " + committed + " and aborted " + (ids.size() - committed) + ".");
    }

    /** A coordinator's row is there from before the first prepare until after the last commit, so it is read second. */
    private List<Prepared> find() {
        List<Prepared> prepared = groups.fromEach(StrandedTransactions::preparedOn);
        Set<Long> coordinated = groups.find(COORDINATORS, new BsonDocument()).stream()
                .map(row -> idOf(row.getDocument("_id")))
                .collect(Collectors.toSet());
        Set<Long> orphaned = prepared.stream()
                .map(Prepared::id)
                .filter(id -> !coordinated.contains(id))
                .collect(Collectors.toSet());
        // The others have ended in between.
        return groups.fromEach(StrandedTransactions::preparedOn).stream()
                .filter(still -> orphaned.contains(still.id()))
                .toList();
    }

    static Set<Long> preparedIds(HealthyGroups groups) {
        return groups.fromEach(StrandedTransactions::preparedOn).stream()
                .map(Prepared::id)
                .collect(Collectors.toSet());
    }

    private static List<Prepared> preparedOn(String shard, Endpoint primary) {
        return primary.find(Server.CONFIG, "transactions", Fields.of("state", "prepared")).stream()
                .map(row -> new Prepared(
                        shard,
                        primary,
                        row.getDocument("_id"),
                        row.getNumber("txnNum").longValue(),
                        ClusterTime.of(row.getDocument("lastWriteOpTime").getTimestamp("ts"))))
                .toList();
    }

    /** {@code holder} has the fields {@code lsid} and {@code txnNumber}. */
    public static long idOf(BsonDocument holder) {
        return LoggedTransaction.idOf(
                holder.getDocument("lsid"), holder.getNumber("txnNumber").longValue());
    }

    /** No commit takes effect before the last of its prepares. */
    private Map<Long, ClusterTime> knownCommits(List<Prepared> stranded) {
        ClusterTime first = stranded.stream().map(Prepared::at).reduce(ClusterTime.MAX, ClusterTime::min);
        Map<Long, ClusterTime> commits = new HashMap<>(stored.commitsAfter(lost, first.previous()));

        // A log's holder may have asked the coordinator in time, and has stored the transaction then.
        Multimaps.index(stranded, Prepared::shard).asMap().forEach((shard, its) -> {
            List<Decision> learnt = Optional.ofNullable(stored.view(shard).log().position())
                    .map(LogPosition::decidedEarly)
                    .orElse(List.of());
            for (Decision decision : learnt) {
                ClusterTime time = decision.commitTime();
                for (Prepared each : its) {
                    if (time != null && each.at().equals(decision.prepared())) {
                        commits.put(each.id(), time);
                    }
                }
            }
        });

        List<BsonBinary> sessions =
                stranded.stream().map(each -> each.session().getBinary("id")).toList();
        BsonDocument match = Fields.of("op", "c", "o.commitTransaction", 1, "lsid.id", Fields.of("$in", sessions));
        groups.fromEach((shard, primary) -> {
                    List<BsonDocument> entries = new ArrayList<>();
                    TornTransactions.search(shard, primary, first, match, entries::add);
                    return entries;
                })
                .forEach(entry -> commits.put(idOf(entry), TornTransactions.commitTimeOf(entry)));
        return commits;
    }

    private static void send(Prepared transaction, @Nullable ClusterTime commitTime) {
        BsonDocument command = commitTime == null
                ? Fields.of("abortTransaction", 1)
                : Fields.of("commitTransaction", 1, "commitTimestamp", commitTime.bson());
        command.putAll(Fields.of(
                "txnNumber", transaction.number(), "autocommit", false, "writeConcern", Fields.of("w", "majority")));
        BsonDocument reply = transaction.primary().sendInSession(transaction.session(), Server.ADMIN, command);
        ServerErrors.requireWritten(reply, Server.ADMIN, command, Set.of());
    }
}
