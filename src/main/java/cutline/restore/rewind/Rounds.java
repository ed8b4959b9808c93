package cutline.restore.rewind;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.past.CollectionAt;
import cutline.restore.plan.Planned;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.target.Assignment;
import cutline.restore.target.Expiry;
import cutline.restore.target.Hosts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** The leader's loop over live data: rewrite what the last survey found, and survey again, until nothing is wrong. */
record Rounds(Assignment job, Crew crew, Orders orders, Outlook outlook) {
    private static final int LAST_ROUND = Task.FIRST_BLOCKED_ROUND + 5;

    void run(List<UUID> kept) {
        for (int round = current(); ; round++) {
            Order order = orders.fix(
                    Task.SURVEY.in(round), () -> new Order(job.target().now(), kept));
            Damage damage = survey(round, order);
            Order rewrite = new Order(order.horizon(), kept);
            requireFit(rewrite, damage);
            boolean rewritten = hasRewrittenBefore(round);
            if (rewritten && damage.collections().isEmpty()) {
                return;
            }
            if (round == LAST_ROUND) {
                throw new Failure(damage.documents() + " documents still differ after every round of rewriting; stop"
                        + " the clients that log in with the root or restore role");
            }
            if (crew.hasStarted(Task.REWRITE.in(round)) || quieten(rewrite, damage, rewritten)) {
                orders.fix(Task.REWRITE.in(round), () -> rewrite);
                crew.run(Task.REWRITE.in(round));
            }
        }
    }

    /** The leader looks first, so that the shards need not read each other's catalogs. */
    Damage survey(int round, Order order) {
        outlook.present(order.horizon());
        crew.run(Task.SURVEY.in(round));
        return damage(round);
    }

    Damage damage(int round) {
        return Damage.total(crew.saved(Task.SURVEY.in(round), Damage.class));
    }

    /** After {@link #run}, the time at which the kept collections were proved exact. */
    ClusterTime provedAt() {
        return orders.require(Task.SURVEY.in(current())).horizon();
    }

    private int current() {
        int round = Task.FIRST_BLOCKED_ROUND;
        while (crew.hasStarted(Task.SURVEY.in(round + 1))) {
            round++;
        }
        return round;
    }

    private boolean hasRewrittenBefore(int round) {
        return IntStream.range(0, round).mapToObj(Task.REWRITE::in).anyMatch(crew::hasStarted);
    }

    private void requireFit(Order order, Damage damage) {
        Set<UUID> fit = new HashSet<>(Lists.transform(outlook.kept(order), Kept::uuid));
        damage.unfit().forEach(fit::remove);
        for (Planned collection : outlook.planned(order)) {
            if (!fit.contains(collection.source().uuid())) {
                throw new Failure("something else changed " + collection.name() + " during the rewind, in a way that"
                        + " cannot be undone in place");
            }
        }
    }

    /** Stops whatever else changes the documents. False if the survey was out of date by then. */
    private boolean quieten(Order order, Damage damage, boolean rewritten) {
        if (rewritten) {
            job.hold()
                    .post(damage.documents() + " documents changed during the rewind; going round again, with user"
                            + " writes blocked");
            crew.blockWrites();
        }
        crew.check();
        List<Kept> kept = outlook.kept(order);
        Expiry expiry = new Expiry(job.hosts(), job.site().control());
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                kept.stream().filter(this::mustHoldExpiry).toList(),
                collection -> expiry.hold(collection.now()));
        Set<UUID> damaged = Set.copyOf(damage.collections());
        return new Migrations(job.hosts())
                .stop(kept.stream()
                        .filter(collection -> damaged.contains(collection.uuid()))
                        .toList());
    }

    /** The write block pauses expiry by itself. Furnishing sets only the rules that a collection had. */
    private boolean mustHoldExpiry(Kept collection) {
        return !job.request().scope().whole() || (expiresWhole(collection.now()) && !expiresWhole(collection.then()));
    }

    private static boolean expiresWhole(CollectionAt collection) {
        return collection.options().isNumber(Expiry.SECONDS);
    }
}
