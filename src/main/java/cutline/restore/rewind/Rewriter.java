package cutline.restore.rewind;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.base.InFlight;
import cutline.base.Parallel;
import cutline.control.Sealing;
import cutline.diff.Batcher;
import cutline.diff.CollectionPair;
import cutline.diff.Damage;
import cutline.diff.Repair;
import cutline.diff.Repair.Action;
import cutline.diff.ShardDiff;
import cutline.mongo.Endpoint;
import cutline.past.CollectionAt.Sharding;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.TransactionFence;
import cutline.restore.protocol.TaskRun;
import cutline.restore.route.IndexProgress;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.IndexBuilds;
import cutline.restore.schema.Indexes;
import cutline.restore.staging.Throttle;
import cutline.run.Key;
import cutline.run.LargeDocuments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts right what one shard's survey found wrong, continuing from where an earlier holder stopped. */
final class Rewriter {
    private static final int BATCH_DOCUMENTS = 500;
    private static final int BATCH_BYTES = 1 << 20;
    private static final int INDEX_BUILDS_AT_ONCE = 3;
    private static final String LATE_BUILD = "a stalled agent may still send a command to build one of its indexes";
    private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

    private final RestoreContext job;
    private final TaskRun taskRun;
    private final ShardDiff survey;
    private final long documents;
    private final Endpoint group;
    private final Clock clock;
    private final Sealing sealing;
    private final Transactions transactions;
    private final Replacements replacements;
    private final Throttle throttle;
    private final Reloads reloads;
    private final CommandFence commands;
    private final List<UUID> collections;
    private final Map<UUID, CollectionPair> damaged;
    private final Set<UUID> hasRivals;
    private Duration lastSaved;
    private final List<Pass> passes = new ArrayList<>();
    private long visits;

    /** In this order. A unique value may have changed hands between any two batches, so its holders are all replaced or deleted first. */
    public enum Pass {
        /** It is a task of its own; see {@link #removesFirst}. */
        REMOVE,
        CLEAR,
        PUT
    }

    Rewriter(RestoreContext job, TaskRun taskRun, ShardDiff survey, TransactionFence fence, List<UUID> collections) {
        Damage damage = survey.damage();
        this.documents = damage.documents();
        this.job = job;
        this.taskRun = taskRun;
        this.survey = survey;
        this.group = fence.group();
        this.clock = job.context().clock();
        this.sealing = job.hosts().sealing();
        this.transactions = new Transactions(job, fence, new Contention(job, taskRun));
        this.replacements = new Replacements(transactions);
        this.throttle = new Throttle(job, group, "rewriting documents");
        this.reloads = new Reloads(taskRun);
        this.commands = job.hosts().fence();
        this.collections = collections;
        this.damaged = damage.collections().stream()
                .filter(Set.copyOf(collections)::contains)
                .collect(Collectors.toMap(Function.identity(), survey::collection));
        this.hasRivals = Set.copyOf(
                Maps.filterValues(damaged, CollectionPair::hasRivalValues).keySet());
        this.lastSaved = clock.uptime();
        if (damaged.values().stream().anyMatch(Rewriter::removesFirst)) {
            passes.add(Pass.REMOVE);
        }
        if (!hasRivals.isEmpty()) {
            passes.add(Pass.CLEAR);
        }
        passes.add(Pass.PUT);
    }

    /**
     * Whether a changed shard key may have taken a document to another shard. Every shard then deletes what it must not hold
     * before any inserts, or a change stream's last word on that {@code _id} could be its deletion.
     */
    static boolean removesFirst(CollectionPair collection) {
        Sharding sharding = collection.now().sharding();
        return sharding != null
                && collection.shards().size() > 1
                && !sharding.key().keySet().equals(Set.of("_id"));
    }

    void remove() {
        RewritePosition from = savedPosition().orElse(new RewritePosition(Pass.REMOVE, null));
        shutOutEarlierCommands();
        if (passes.contains(Pass.REMOVE)) {
            job.heldLease().note("deleting documents");
            LargeDocuments.runInTurnIf(
                    survey.foundLargeDocuments(), job.heldLease()::progressed, () -> run(Pass.REMOVE, from));
        }
    }

    void rewrite() {
        Optional<RewritePosition> saved = savedPosition();
        saved.ifPresent(_ -> job.heldLease().post("continuing the rewind of " + job.shard() + " from saved progress"));
        RewritePosition from = saved.orElse(new RewritePosition(Pass.CLEAR, null));
        shutOutEarlierCommands();
        damaged.values().forEach(collection -> reloads.attempt(collection, () -> dropSurplusIndexes(collection)));
        job.heldLease().note("rewriting documents");
        LargeDocuments.runInTurnIf(
                survey.foundLargeDocuments(), job.heldLease()::progressed, () -> rewriteDocuments(from));
        Parallel.forEach(
                INDEX_BUILDS_AT_ONCE,
                damaged.values(),
                collection -> reloads.attempt(collection, () -> restoreIndexes(collection)));
    }

    private Optional<RewritePosition> savedPosition() {
        return taskRun.saved(RewritePosition.Saved.class).map(saved -> saved.open(sealing));
    }

    private void rewriteDocuments(RewritePosition from) {
        if (from.pass() == Pass.CLEAR && !hasRivals.isEmpty()) {
            run(Pass.CLEAR, from);
            // Clearing again, once documents are back, would remove them.
            taskRun.save(new RewritePosition(Pass.PUT, null).sealed(sealing));
        }
        run(Pass.PUT, from);
    }

    private void run(Pass pass, RewritePosition from) {
        visits = passes.indexOf(pass) * documents;
        try (InFlight<Key> inFlight = new InFlight<>(TransactionFence.LANES, key -> reached(pass, key))) {
            Batcher<Repair> batches = new Batcher<>(
                    BATCH_DOCUMENTS,
                    BATCH_BYTES,
                    batch -> inFlight.add(admit(pass, batch), batch.getLast().key()));
            survey.visitWrong(repair -> {
                reportProgress();
                Repair due = from.covers(pass, repair.key()) ? null : dueIn(pass, repair);
                if (due != null) {
                    batches.add(due.key(), due, due.body().length);
                }
            });
            batches.flush();
            inFlight.drain();
        }
    }

    /** By documents and not by their bytes: deleting one takes about as long as replacing one. */
    private void reportProgress() {
        double done = Math.min(1, (double) ++visits / (documents * passes.size()));
        job.heldLease().report((long) (done * survey.wrongBytes()), survey.wrongBytes());
    }

    /** Under a collation, deleting an unwanted id in the second pass could remove a wanted one that equals it. */
    private @Nullable Repair dueIn(Pass pass, Repair repair) {
        CollectionPair collection = damaged.get(repair.key().collection());
        if (collection == null) {
            return null;
        }
        boolean removed = !repair.wanted() && removesFirst(collection);
        if (removed || pass == Pass.REMOVE) {
            return removed && pass == Pass.REMOVE ? repair : null;
        }
        // A replacement carries its id twice, which the largest documents leave no room for.
        boolean replaceable = repair.action() == Action.REPLACE
                && collection.takesReplacements()
                && repair.body().length <= BATCH_BYTES;
        if (!hasRivals.contains(collection.uuid())) {
            return pass == Pass.CLEAR ? null : replaceable ? repair : repair.renewed();
        }
        if (pass == Pass.CLEAR) {
            return replaceable ? repair : repair.cleared();
        }
        return repair.wanted() && !(replaceable && replacements.cover(repair.key())) ? repair.renewed() : null;
    }

    private Runnable admit(Pass pass, List<Repair> batch) {
        CollectionPair collection = survey.collection(batch.getFirst().key().collection());
        List<byte[]> bodies = Lists.transform(batch, Repair::body);
        job.heldLease()
                .addBytesRead(bodies.stream().mapToLong(body -> body.length).sum());
        BooleanSupplier replacing = replacements.of(collection, batch);
        return throttle.admit(
                bodies,
                () -> reloads.attempt(collection, () -> {
                    if (!replacing.getAsBoolean()) {
                        transactions.renew(
                                collection, pass == Pass.CLEAR ? Lists.transform(batch, Repair::cleared) : batch);
                    }
                }));
    }

    private void reached(Pass pass, Key key) {
        if (clock.since(lastSaved).compareTo(SAVE_EVERY) >= 0) {
            taskRun.checkpoint(new RewritePosition(pass, key.floor()).sealed(sealing));
            lastSaved = clock.uptime();
        }
    }

    /** The {@link TransactionFence} covers only documents. An earlier restore's holder counts too, so undamaged collections do. */
    private void shutOutEarlierCommands() {
        CommandFence.revoke(group);
        for (UUID reachable : IndexBuilds.unanswered(group, commands)) {
            if (collections.contains(reachable)) {
                reloads.add(survey.collection(reachable), LATE_BUILD);
            }
        }
    }

    private void dropSurplusIndexes(CollectionPair collection) {
        indexes(collection)
                .drop(commands, IndexChanges.of(collection, job.shard()).surplus());
    }

    /** Hiding comes last, as the server keeps one index visible that can serve the shard key. */
    private void restoreIndexes(CollectionPair collection) {
        IndexChanges changes = IndexChanges.of(collection, job.shard());
        Indexes indexes = indexes(collection);
        indexes.hide(commands, changes.toUnhide(), false);
        if (!changes.missing().isEmpty()) {
            if (!new IndexProgress(job, group)
                    .during(() -> new IndexBuilds(indexes, commands).build(changes.missing(), "rewind"))) {
                reloads.add(collection, LATE_BUILD);
                return;
            }
        }
        indexes.hide(commands, changes.toHide(), true);
    }

    private Indexes indexes(CollectionPair collection) {
        return new Indexes(group, collection.name(), collection.uuid());
    }
}
