package cutline.mongo;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.oplog.Decision;
import cutline.oplog.PreparedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns how prepared transactions end from their coordinators. A coordinator stores its decision at majority before it
 * tells anyone, and keeps it until every participant has answered. It goes on telling a frozen former primary for as long
 * as that stays frozen, so the participant's new primary may never hear. Nothing on a participant names its coordinator,
 * so every group is asked.
 */
public final class Coordinators implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinators.class);
    private static final Duration LIMIT = Duration.ofSeconds(2);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);
    private static final int GROUPS_AT_ONCE = 16;
    private static final int TRANSACTIONS_AT_ONCE = 1_000;

    private final Cluster cluster;
    private final Clock clock;
    private final Queue<Decision> learnt = new ConcurrentLinkedQueue<>();
    /** Closed when nothing is overdue, as a connection to every shard costs many threads. */
    private @Nullable Connector connections;

    private @Nullable Thread round;
    private Duration roundBegan = Duration.ZERO;

    public Coordinators(Cluster cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
    }

    /** Never waits. It asks about {@code overdue} in the background, and returns what has been learnt since the last call. */
    public List<Decision> poll(List<PreparedTransaction> overdue) {
        if (overdue.isEmpty()) {
            close();
        } else if (round == null || (!round.isAlive() && clock.since(roundBegan).compareTo(BETWEEN_ROUNDS) >= 0)) {
            Connector connector = connections == null ? cluster.connector().another() : connections;
            connections = connector;
            roundBegan = clock.uptime();
            round = Thread.ofPlatform().daemon().name("coordinators").start(() -> askAll(connector, overdue));
        }
        return Lists.newArrayList(Iterables.consumingIterable(learnt));
    }

    @Override
    public void close() {
        if (connections != null) {
            Thread.ofPlatform().daemon().start(connections::close);
            connections = null;
        }
    }

    private void askAll(Connector connector, List<PreparedTransaction> overdue) {
        List<PreparedTransaction> oldest = overdue.stream()
                .collect(Comparators.least(TRANSACTIONS_AT_ONCE, Comparator.comparing(PreparedTransaction::prepared)));
        passingOverErrors(() -> {
            List<Server> groups = new ArrayList<>(List.of(cluster.config()));
            cluster.shards().forEach(shard -> groups.add(connector.primary(shard.seeds())));
            Parallel.forEach(GROUPS_AT_ONCE, groups, group -> passingOverErrors(() -> ask(group, oldest)));
        });
    }

    private void ask(Server group, List<PreparedTransaction> transactions) {
        Multimap<BsonDocument, PreparedTransaction> bySession =
                Multimaps.index(transactions, PreparedTransaction::session);
        List<BsonValue> ids =
                bySession.keySet().stream().map(session -> session.get("id")).toList();
        BsonDocument find = BsonDocument.parse(
                        "{find: 'transaction_coordinators', readConcern: {level: 'majority'}, singleBatch: true, batchSize: 100000}")
                .append("projection", Fields.of("decision.decision", 1, "decision.commitTimestamp", 1))
                .append(
                        "filter",
                        Fields.of("_id.lsid.id", Fields.of("$in", ids), "decision", Fields.of("$exists", true)));
        BsonDocument reply =
                RawDocument.of(group.run(Server.CONFIG, find, LIMIT)).decode();
        for (BsonValue row : reply.getDocument("cursor").getArray("firstBatch")) {
            BsonDocument id = row.asDocument().getDocument("_id");
            for (PreparedTransaction transaction : bySession.get(id.getDocument("lsid"))) {
                // A transaction that was tried again under one number has a decision for each try.
                if (id.getNumber("txnNumber").longValue() == transaction.number()
                        && id.getNumber("txnRetryCounter", new BsonInt32(0)).intValue() == 0) {
                    decisionOf(transaction, row.asDocument().getDocument("decision"))
                            .ifPresent(learnt::add);
                }
            }
        }
    }

    private static Optional<Decision> decisionOf(PreparedTransaction transaction, BsonDocument decision) {
        return switch (Fields.text(decision, "decision")) {
            case "abort" -> Optional.of(new Decision(transaction.prepared(), null));
            case "commit" ->
                Optional.of(ClusterTime.of(decision.getTimestamp("commitTimestamp")))
                        .filter(time -> !time.isBefore(transaction.prepared()))
                        .map(time -> new Decision(transaction.prepared(), time));
            default -> Optional.empty();
        };
    }

    /** The driver throws the second kind once it has been closed. */
    private static void passingOverErrors(Runnable asking) {
        try {
            asking.run();
        } catch (MongoException | IllegalStateException e) {
            LOG.debug("could not ask for a coordinator's decision", e);
        }
    }
}
