package cutline.restore.rewind;

import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.past.CollectionAt;
import cutline.restore.steps.Crew;
import cutline.restore.steps.Orders;
import cutline.restore.steps.Orders.Order;
import cutline.restore.steps.PastTheBlock;
import cutline.restore.target.Assignment;
import cutline.restore.target.Expiry;
import cutline.restore.target.Rejected;
import cutline.restore.target.TtlChanges;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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

    private static final String LOAD_AFTER = "load after round ";
    private static final long LONGEST_WATCH_SECONDS = 30;
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    void run() {
        for (int round = current(); ; round++) {
            // The plan has done the first of these rounds' staging. A survey from before a load is out of date.
            if (round > Task.FIRST_BLOCKED_ROUND && surveyAndStage(round, job.target()::now)) {
                continue;
            }
            if (orders.find(LOAD_AFTER + round).isPresent()) {
                continue;
            }
            Order rewrite = new Order(horizon(round), stagings.keptAfter(round));
            Damage damage = damage(round);
            boolean rewritten = firstRewrittenBefore(round).isPresent();
            if (rewritten && damage.collections().isEmpty()) {
                return;
            }
            if (round >= LAST_ROUND) {
                if (rewritten && isStillWrittenTo(damage, round)) {
                    return;
                }
                throw new PastTheBlock(damage.documents() + " documents still differ after every round of rewriting");
            }
            if (crew.hasStarted(Task.REWRITE.in(round)) || quietenOrLoad(round, rewrite, damage, rewritten)) {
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
        orders.find(LOAD_AFTER + (round - 1)).ifPresent(more -> open.addAll(more.collections()));
        if (open.isEmpty()) {
            return false;
        }
        orders.fix(Task.FILL.in(round), () -> new Order(survey.horizon(), List.copyOf(open)));
        stagings.discardEarlierCopies(round, crew);
        stagings.in(round).orElseThrow().build(crew);
        return true;
    }

    /** After {@link #run}: throws away all that is staged, stages it anew, and proves the rest again. */
    void stageAgain() {
        int round = current();
        List<UUID> staged = stagings.through(round).stream()
                .flatMap(staging -> staging.collections().stream())
                .map(collection -> collection.source().uuid())
                .toList();
        orders.fix(LOAD_AFTER + round, () -> new Order(horizon(round), staged));
        run();
    }

    /** After {@link #run}, how many documents were wrong when the rewriting began. */
    long documentsRewound() {
        return damage(firstRewrittenBefore(current()).orElseThrow()).documents();
    }

    /** After {@link #run}, the time at which the kept collections were proved exact. */
    ClusterTime provedAt() {
        return horizon(current());
    }

    /** After {@link #run}, what a client wrote during the last round, if it never let one pass. */
    Optional<String> unrepaired() {
        Damage left = damage(current());
        return left.collections().isEmpty()
                ? Optional.empty()
                : Optional.of("writes to " + Units.count(left.documents(), "document") + " in the last round");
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

    /** The rewind itself writes nothing after the last horizon. A client that spoiled every round comes back soon. */
    private boolean isStillWrittenTo(Damage damage, int round) {
        long roundSeconds = horizon(round).seconds() - horizon(round - 1).seconds() + 1;
        Duration watch = Duration.ofSeconds(Math.min(2 * roundSeconds, LONGEST_WATCH_SECONDS));
        Duration start = job.site().clock().uptime();
        while (job.target()
                .writeSince(horizon(round), Set.copyOf(damage.collections()))
                .isEmpty()) {
            if (job.site().clock().since(start).compareTo(watch) > 0) {
                return false;
            }
            job.hold().pause(LOOK_EVERY);
        }
        return true;
    }

    /** If the server refuses to hold the damaged collections still, the next round loads them. */
    private boolean quietenOrLoad(int round, Order order, Damage damage, boolean rewritten) {
        if (rewritten) {
            job.hold()
                    .post(damage.documents() + " documents changed during the rewind; going round again, with user"
                            + " writes blocked");
            crew.blockWrites();
        }
        try {
            return quieten(order, damage);
        } catch (Rejected rejected) {
            // Once they are loaded, the refusal can only be about an undamaged collection.
            List<UUID> loaded = damage.collections().isEmpty() ? order.collections() : damage.collections();
            orders.fix(LOAD_AFTER + round, () -> new Order(order.horizon(), loaded));
            job.hold()
                    .post("loading " + Units.count(loaded.size(), "collection") + " instead: " + rejected.getMessage());
            return false;
        }
    }

    /**
     * Stops whatever else changes the documents, and the moves after which an undamaged collection would have to be
     * loaded. False if the survey was out of date by then.
     */
    private boolean quieten(Order order, Damage damage) {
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
