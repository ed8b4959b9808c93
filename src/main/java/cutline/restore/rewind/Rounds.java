package cutline.restore.rewind;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.past.CollectionAt;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.target.Assignment;
import cutline.restore.target.Expiry;
import cutline.restore.target.TtlChanges;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The leader's loop over live data: rewrite what the last survey found, and survey again, until nothing is wrong. A
 * collection that turns out on the way not to be rewindable is loaded, so that the rewind can always go forward.
 */
record Rounds(Assignment job, Crew crew, Orders orders, Outlook outlook, Stagings stagings) {
    private static final int LAST_ROUND = Task.FIRST_BLOCKED_ROUND + 5;

    void run() {
        for (int round = current(); ; round++) {
            // The plan has done the first of these rounds' staging. A survey from before a load is out of date.
            if (round > Task.FIRST_BLOCKED_ROUND && surveyAndStage(round, job.target()::now)) {
                continue;
            }
            Order rewrite = new Order(horizon(round), stagings.keptAfter(round));
            Damage damage = damage(round);
            boolean rewritten = firstRewrittenBefore(round).isPresent();
            if (rewritten && damage.collections().isEmpty()) {
                return;
            }
            if (round >= LAST_ROUND) {
                throw new Failure(damage.documents() + " documents still differ after every round of rewriting; stop"
                        + " the clients that log in with the root or restore role");
            }
            if (crew.hasStarted(Task.REWRITE.in(round)) || quieten(rewrite, damage, rewritten)) {
                orders.fix(Task.REWRITE.in(round), () -> rewrite);
                crew.run(Task.REWRITE.in(round));
            }
        }
    }

    /** Surveys what can be kept at a new horizon, and stages whatever else is not staged yet. True if there was any. */
    boolean surveyAndStage(int round, Supplier<ClusterTime> horizon) {
        Set<UUID> open = new HashSet<>(stagings.keptAfter(round - 1));
        Order survey = orders.fix(Task.SURVEY.in(round), () -> new Order(horizon.get(), List.copyOf(open)));
        // The leader looks first, so that the shards need not read each other's catalogs.
        outlook.kept(survey).forEach(collection -> open.remove(collection.uuid()));
        crew.run(Task.SURVEY.in(round));
        open.addAll(damage(round).unfit());
        if (open.isEmpty()) {
            return false;
        }
        orders.fix(Task.FILL.in(round), () -> new Order(survey.horizon(), List.copyOf(open)));
        stagings.in(round).orElseThrow().build(crew);
        return true;
    }

    /** After {@link #run}, how many documents were wrong when the rewriting began. */
    long documentsRewound() {
        return damage(firstRewrittenBefore(current()).orElseThrow()).documents();
    }

    /** After {@link #run}, the time at which the kept collections were proved exact. */
    ClusterTime provedAt() {
        return horizon(current());
    }

    ClusterTime horizon(int round) {
        return orders.require(Task.SURVEY.in(round)).horizon();
    }

    /** The latest round, once writes are blocked. */
    int current() {
        int round = Task.FIRST_BLOCKED_ROUND;
        while (crew.hasStarted(Task.SURVEY.in(round + 1))) {
            round++;
        }
        return round;
    }

    private Damage damage(int round) {
        return Damage.total(crew.saved(Task.SURVEY.in(round), Damage.class));
    }

    private OptionalInt firstRewrittenBefore(int round) {
        return IntStream.range(0, round)
                .filter(earlier -> crew.hasStarted(Task.REWRITE.in(earlier)))
                .findFirst();
    }

    /**
     * Stops whatever else changes the documents, and the moves after which an undamaged collection would have to be
     * loaded. False if the survey was out of date by then.
     */
    private boolean quieten(Order order, Damage damage, boolean rewritten) {
        if (rewritten) {
            job.hold()
                    .post(damage.documents() + " documents changed during the rewind; going round again, with user"
                            + " writes blocked");
            crew.blockWrites();
        }
        crew.check();
        List<Kept> kept = outlook.kept(order);
        new TtlChanges(job.hosts(), job.hosts().fence())
                .hold(kept.stream().filter(this::mustHoldExpiry).map(Kept::now).toList());
        Set<UUID> damaged = Set.copyOf(damage.collections());
        boolean shardsChanged = outlook.present(order.horizon())
                .shardsChangedSince(job.blueprint().past().time());
        return new Migrations(job.hosts())
                .stop(kept.stream()
                        .filter(collection ->
                                damaged.contains(collection.uuid()) || shardsChanged || !collection.followsMoves())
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
