package cutline.restore.fence;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.bson.Fields;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.mongo.Server;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a frozen former primary from holding a restore up. A transaction's coordinator waits for that member's answer with
 * no limit, so its successor keeps the transaction prepared. A new coordinator asks the successor. So each holder has its own
 * group elect another primary.
 */
public final class CoordinatorWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorWatch.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);
    private static final Duration PROBE = Duration.ofSeconds(5);
    /** Writes stop while a secondary catches up, so that is kept short. */
    private static final String STEP_DOWN = "{replSetStepDown: 10, secondaryCatchUpPeriodSecs: 3}";

    private static final int MOST_TRIES = 5;

    private final AgentContext context;
    private final Hosts hosts;
    private final HeldLease heldLease;
    private final Multiset<BsonValue> tries = HashMultiset.create();
    private Set<BsonValue> seenBefore = Set.of();

    public CoordinatorWatch(AgentContext context, Hosts hosts, HeldLease heldLease) {
        this.context = context;
        this.hosts = hosts;
        this.heldLease = heldLease;
    }

    public void until(CountDownLatch ended) {
        while (!Uninterruptibles.awaitUninterruptibly(ended, LOOK_EVERY)) {
            try {
                look(context.place().primary());
            } catch (RuntimeException e) {
                LOG.debug("could not look at the transactions that this group coordinates", e);
            }
        }
    }

    private void look(Server primary) {
        SetMultimap<BsonValue, String> participants = HashMultimap.create();
        for (BsonDocument transaction : primary.firstBatch(
                Server.CONFIG, Fields.of("find", "transaction_coordinators", "singleBatch", true), PROBE)) {
            transaction
                    .getArray("participants")
                    .forEach(shard -> participants.put(
                            transaction.getDocument("_id"), shard.asString().getValue()));
        }
        List<BsonValue> stuck = participants.keySet().stream()
                .filter(transaction -> seenBefore.contains(transaction) && tries.count(transaction) < MOST_TRIES)
                .toList();
        seenBefore = participants.keySet();
        stuck.stream()
                .flatMap(transaction -> participants.get(transaction).stream())
                .distinct()
                .filter(this::hasSilentMember)
                .findFirst()
                .ifPresent(shard -> {
                    tries.addAll(stuck);
                    // A successor gets two looks, and so do secondaries that were behind.
                    seenBefore = Set.of();
                    heldLease.post("electing another primary, as a client's transaction waits for a silent member of "
                            + shard);
                    primary.run(Server.ADMIN, BsonDocument.parse(STEP_DOWN), PROBE);
                });
    }

    /** Only a primary is asked, so a shard that has yet to elect one does not count. */
    private boolean hasSilentMember(String shard) {
        BsonDocument status = hosts.shard(shard).server().run(Server.ADMIN, Server.command("replSetGetStatus"), PROBE);
        return !SilentConfigMembers.in(status).isEmpty();
    }
}
