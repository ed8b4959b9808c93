package cutline.restore.rewind;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.diff.CollectionPair;
import cutline.diff.Damage;
import cutline.mongo.Rejected;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Sharding;
import cutline.restore.fence.Hosts;
import cutline.restore.protocol.PastTheBlock;
import cutline.restore.protocol.PostponedBlock;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TaskArguments;
import cutline.restore.protocol.TaskArguments.Order;
import cutline.restore.protocol.TaskDispatcher;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.IndexBuilds;
import cutline.restore.schema.TtlRules;
import cutline.restore.staging.Staging;
import cutline.restore.ttl.TtlChanges;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The leader's loop over live data: rewrite what the last survey found, and survey again, until nothing is wrong. A
 * collection that turns out on the way not to be rewindable is loaded, so that the rewind can always go forward.
 * {@link RoundState} lists the transitions.
 */
record Rounds(
        RestoreContext job,
        TaskDispatcher dispatcher,
        TaskArguments taskArguments,
        HorizonCache horizons,
        Stagings stagings) {
    private static final long LONGEST_WATCH_SECONDS = 30;
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);
    private static final int MOST_ROUNDS_AMONG_CLIENTS = 12;

    /** A round that leaves more than this share of its documents shows clients who nearly keep up with the rewind. */
    private static final double GAINING = 0.8;

    void run() {
        int round = current();
        if (isLoadOrdered(round)) {
            round++; // Its own staging may have been cut short.
        }
        // The plan has made its round's survey, and its staging.
        RoundState state = round == planned() ? RoundState.JUDGING : RoundState.SURVEYING;
        while (!state.isFinal()) {
            state = step(state, round);
            round += state == RoundState.SURVEYING ? 1 : 0;
        }
        if (state == RoundState.FAILED) {
            throw new PastTheBlock(
                    damage(round).documents() + " documents still differ after every round of rewriting");
        }
    }

    private RoundState step(RoundState state, int round) {
        return switch (state) {
            case SURVEYING -> surveyAndStage(round, job.target()::now) ? RoundState.SURVEYING : RoundState.JUDGING;
            case JUDGING -> facts(round).verdict();
            case BLOCKING -> {
                dispatcher.blockWrites();
                yield RoundState.SURVEYING;
            }
            case QUIETING -> stopWritersOrLoad(round) ? RoundState.REWRITING : RoundState.SURVEYING;
            case REWRITING -> {
                rewrite(round);
                yield RoundState.SURVEYING;
            }
            case CONFIRMING -> {
                if (job.request().scope().whole() || !hasClientIndexBuild(rewriteOrder(round))) {
                    yield RoundState.PROVED;
                }
                abortIndexBuilds(round);
                yield RoundState.SURVEYING;
            }
            case WATCHING -> isStillWrittenTo(damage(round), round) ? RoundState.OUTRUN : RoundState.FAILED;
            case PROVED, OUTRUN, FAILED -> state;
        };
    }

    private RoundState.Facts facts(int round) {
        return new RoundState.Facts(
                withoutStaging(round),
                isLoadOrdered(round),
                firstRewrittenBefore(round).isPresent(),
                !damage(round).collections().isEmpty(),
                hasBegunRewriting(round),
                writes(round));
    }

    private RoundState.Writes writes(int round) {
        State.Block block = dispatcher.state().block();
        if (isUnderBlock(round)) {
            return RoundState.Writes.BLOCKED;
        }
        if (!block.asked()
                && isGaining(round)
                && PostponedBlock.isAllowed(job.context().control())) {
            return RoundState.Writes.BEING_OUTRUN;
        }
        return block.isDue() ? RoundState.Writes.TO_BE_BLOCKED : RoundState.Writes.OPEN;
    }

    private boolean isUnderBlock(int round) {
        State.Block block = dispatcher.state().block();
        return block.asked() && !horizon(round).isBefore(block.since());
    }

    /** A round that staged, or that clients kept from deleting, says nothing about that. */
    private boolean isGaining(int round) {
        return isLong(round)
                && round - planned() < MOST_ROUNDS_AMONG_CLIENTS
                && (!dispatcher.hasStarted(Task.rewrite(round - 1).name())
                        || damage(round).documents()
                                < GAINING * damage(round - 1).documents());
    }

    private boolean isLong(int round) {
        return !dispatcher.saved(Task.survey(round).name(), Damage.class).stream()
                .allMatch(Damage::isSlight);
    }

    /** Before the first rewrite: whether the latest survey leaves some shard more than a moment's work. */
    boolean hasMuchToRewrite() {
        return IntStream.rangeClosed(1, current())
                .filter(round -> dispatcher.hasStarted(Task.survey(round).name()))
                .max()
                .stream()
                .anyMatch(this::isLong);
    }

    private void announceAnotherRound(int round, String how) {
        job.heldLease()
                .post(damage(round).documents() + " documents changed during the rewind; going round again, " + how);
    }

    /** The number that it would have if none had gone to staging, which a client's moves can call for any number of times, or gone round again among clients. */
    private int withoutStaging(int round) {
        int planned = planned();
        long lost = IntStream.range(planned + 1, round)
                .filter(earlier -> isLoadOrdered(earlier)
                        || dispatcher.hasStarted(Task.fill(earlier).name())
                        || (firstRewrittenBefore(earlier).isPresent() && !isUnderBlock(earlier)))
                .count();
        return Task.FIRST_BLOCKED_ROUND + round - planned - (int) lost;
    }

    boolean isLoadOrdered(int round) {
        return taskArguments.find(loadAfter(round)).isPresent();
    }

    private boolean hasBegunRewriting(int round) {
        return dispatcher.hasStarted(Task.remove(round).name())
                || dispatcher.hasStarted(Task.rewrite(round).name());
    }

    private void rewrite(int round) {
        Order order = rewriteOrder(round);
        Set<UUID> uuids = Set.copyOf(damage(round).collections());
        List<CollectionPair> kept = horizons.kept(order);
        List<CollectionPair> damaged =
                kept.stream().filter(one -> uuids.contains(one.uuid())).toList();
        if (damaged.stream().noneMatch(Rewriter::removesFirst) || isDoneInFull(Task.remove(round), order)) {
            dispatch(Task.rewrite(round), order);
        }
        // An earlier round, or a restore that failed, may have rewritten one that is pinned.
        endMigrations(kept.stream()
                .filter(one -> uuids.contains(one.uuid()) || isPinned(one))
                .toList());
    }

    private boolean isDoneInFull(Task task, Order order) {
        dispatch(task, order);
        return !Contention.hasLeftAny(dispatcher, task);
    }

    private void dispatch(Task task, Order order) {
        taskArguments.fix(task.name(), () -> order);
        dispatcher.run(task.name());
    }

    private static boolean isPinned(CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        return sharding != null && Balancing.isPinned(sharding.config());
    }

    /** The next survey sees a resharding that has committed instead. */
    private void endMigrations(List<CollectionPair> rewritten) {
        new Migrations(job.hosts()).end(rewritten, () -> {
            job.heldLease().note("waiting for a migration or resharding to end");
            job.heldLease().pause(LOOK_EVERY);
            dispatcher.check();
        });
    }

    private Order rewriteOrder(int round) {
        return new Order(horizon(round), stagings.keptAfter(round));
    }

    /** Names the collections that the round after this one must load. It is an order, but no task. */
    private static String loadAfter(int round) {
        return "load after round " + round;
    }

    /** Surveys what can be kept at a new horizon, and stages whatever else is not staged yet. True if there was any. */
    boolean surveyAndStage(int round, Supplier<ClusterTime> horizon) {
        Optional<Staging> due = survey(round, horizon);
        due.ifPresent(staging -> {
            stagings.discardEarlierCopies(round, dispatcher);
            staging.build(dispatcher);
        });
        return due.isPresent();
    }

    /** Only the first order for a round counts. */
    private Order orderSurvey(int round, Supplier<ClusterTime> horizon) {
        return taskArguments.fix(
                Task.survey(round).name(), () -> new Order(horizon.get(), stagings.keptAfter(round - 1)));
    }

    /** Returns what the round has to stage. */
    Optional<Staging> survey(int round, Supplier<ClusterTime> horizon) {
        Set<UUID> open = new HashSet<>(stagings.keptAfter(round - 1));
        Order survey = orderSurvey(round, horizon);
        // The leader looks first, so that the shards need not read each other's catalogs.
        horizons.kept(survey).forEach(collection -> open.remove(collection.uuid()));
        dispatcher.run(Task.survey(round).name());
        Set<String> silent = dispatcher.leftBefore(Task.survey(round).name());
        horizons.kept(survey).stream()
                .filter(collection -> !Collections.disjoint(collection.shards(), silent))
                .forEach(unsurveyed -> open.add(unsurveyed.uuid()));
        open.addAll(damage(round).unfit());
        taskArguments.find(loadAfter(round - 1)).ifPresent(more -> open.addAll(more.collections()));
        if (!open.isEmpty()) {
            taskArguments.fix(Task.fill(round).name(), () -> new Order(survey.horizon(), List.copyOf(open)));
        }
        return stagings.in(round);
    }

    /** The next {@link #run} throws away all that is staged, stages it anew, and proves the rest again. */
    void orderStagingAgain() {
        int round = current();
        List<UUID> staged = stagings.through(round).stream()
                .flatMap(staging -> staging.collections().stream())
                .map(collection -> collection.source().uuid())
                .toList();
        taskArguments.fix(loadAfter(round), () -> new Order(horizon(round), staged));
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
        return taskArguments.require(Task.survey(round).name()).horizon();
    }

    /** The latest round, once writes are blocked. */
    int current() {
        int round = Task.FIRST_BLOCKED_ROUND;
        while (dispatcher.hasStarted(Task.survey(round + 1).name())) {
            round++;
        }
        return round;
    }

    /** The round that surveys the moment of the block. It is a new one each time that the leader blocks writes anew. */
    int toPlan(ClusterTime blockedAt) {
        int round = current();
        while (orderSurvey(round, () -> blockedAt).horizon().isBefore(blockedAt)) {
            if (!dispatcher.hasStarted(Task.survey(round).name())) {
                // A leader ordered it late, for a block that has been lifted.
                surveyAndStage(round, () -> blockedAt);
            }
            round++;
        }
        return round;
    }

    /** Whether an earlier block got as far as to order its survey. */
    boolean hasBlockedBefore() {
        return taskArguments.find(Task.survey(Task.FIRST_BLOCKED_ROUND).name()).isPresent();
    }

    /** Once the plan is frozen, the round that it rests on. */
    int planned() {
        ClusterTime blockedAt =
                Objects.requireNonNull(dispatcher.state().block().at());
        int round = Task.FIRST_BLOCKED_ROUND;
        while (round < current() && !horizon(round + 1).isAfter(blockedAt)) {
            round++;
        }
        return round;
    }

    private Damage damage(int round) {
        return Damage.total(dispatcher.saved(Task.survey(round).name(), Damage.class));
    }

    private OptionalInt firstRewrittenBefore(int round) {
        return IntStream.range(0, round).filter(this::hasBegunRewriting).findFirst();
    }

    /** The rewind itself writes nothing after the last horizon. A client that spoiled every round comes back soon. */
    private boolean isStillWrittenTo(Damage damage, int round) {
        long roundSeconds = horizon(round).seconds() - horizon(round - 1).seconds() + 1;
        Duration watch = Duration.ofSeconds(Math.min(2 * roundSeconds, LONGEST_WATCH_SECONDS));
        Duration start = job.context().clock().uptime();
        while (job.target()
                .writeSince(horizon(round), Set.copyOf(damage.collections()))
                .isEmpty()) {
            if (job.context().clock().since(start).compareTo(watch) > 0) {
                return false;
            }
            job.heldLease().pause(LOOK_EVERY);
        }
        return true;
    }

    /** A survey sees only the indexes that were finished by its horizon. The rewind itself builds none after the last. */
    private boolean hasClientIndexBuild(Order proved) {
        Set<UUID> kept = Set.copyOf(proved.collections());
        // In this order, so that one which ends meanwhile is not missed.
        return !kept.isEmpty()
                && (Parallel.map(Hosts.GROUPS_AT_ONCE, job.hosts().dataGroups(), IndexBuilds::runningOn).stream()
                                .anyMatch(building -> !Collections.disjoint(building, kept))
                        || job.target().indexChangeSince(proved.horizon(), kept).isPresent());
    }

    /** The write block does that. The next round drops any that was finished first. */
    private void abortIndexBuilds(int round) {
        if (withoutStaging(round) >= RoundState.LAST_ROUND) {
            throw new PastTheBlock("an index was being built after every round of rewriting");
        }
        job.heldLease()
                .post("a client began an index build during the rewind; going round again, with user writes blocked");
        dispatcher.blockWrites();
    }

    /** If the server refuses to hold the damaged collections still, the next round loads them. */
    private boolean stopWritersOrLoad(int round) {
        Order order = rewriteOrder(round);
        Damage damage = damage(round);
        if (firstRewrittenBefore(round).isPresent()) {
            if (isUnderBlock(round)) {
                announceAnotherRound(round, "with user writes blocked");
                dispatcher.blockWrites();
            } else {
                announceAnotherRound(round, "while clients write");
            }
        }
        try {
            return stopWriters(order, damage);
        } catch (Rejected rejected) {
            // Once they are loaded, the refusal can only be about an undamaged collection.
            List<UUID> loaded = damage.collections().isEmpty() ? order.collections() : damage.collections();
            taskArguments.fix(loadAfter(round), () -> new Order(order.horizon(), loaded));
            job.heldLease()
                    .post("loading " + Units.count(loaded.size(), "collection") + " instead: " + rejected.getMessage());
            return false;
        }
    }

    /**
     * Stops whatever else changes the documents, and the moves after which an undamaged collection would have to be
     * loaded. False if the survey was out of date by then.
     */
    private boolean stopWriters(Order order, Damage damage) {
        dispatcher.check();
        List<CollectionPair> kept = horizons.kept(order);
        new TtlChanges(job.hosts(), job.hosts().fence())
                .hold(kept.stream()
                        .filter(this::mustHoldExpiry)
                        .map(CollectionPair::now)
                        .toList());
        Set<UUID> damaged = Set.copyOf(damage.collections());
        boolean shardsChanged = horizons.present(order.horizon())
                .shardsChangedSince(job.desired().past().time());
        return new Migrations(job.hosts())
                .stop(kept.stream()
                        .filter(collection ->
                                damaged.contains(collection.uuid()) || shardsChanged || !collection.followsMoves())
                        .toList());
    }

    /** The write block pauses expiry by itself. {@code MetadataRestorer} sets only the rules that a collection had. */
    private boolean mustHoldExpiry(CollectionPair collection) {
        return !job.request().scope().whole() || (expiresWhole(collection.now()) && !expiresWhole(collection.then()));
    }

    private static boolean expiresWhole(CollectionAt collection) {
        return collection.options().isNumber(TtlRules.SECONDS);
    }
}
