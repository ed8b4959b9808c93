package cutline.restore.rewind;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.base.Clock;
import cutline.base.InFlight;
import cutline.base.Parallel;
import cutline.restore.load.Throttle;
import cutline.restore.rewind.Finding.Remedy;
import cutline.restore.steps.Shift;
import cutline.restore.target.Assignment;
import cutline.restore.target.CommandFence;
import cutline.restore.target.Endpoint;
import cutline.restore.target.IndexBuilds;
import cutline.restore.target.Indexes;
import cutline.run.Key;
import cutline.run.LargeDocuments;
import java.time.Duration;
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

    private final Assignment job;
    private final Shift shift;
    private final Survey survey;
    private final Endpoint group;
    private final Clock clock;
    private final Transactions transactions;
    private final Replacements replacements;
    private final Throttle throttle;
    private final Reloads reloads;
    private final CommandFence commands;
    private final List<UUID> collections;
    private final Map<UUID, Kept> damaged;
    private final Set<UUID> hasRivals;
    private Duration lastSaved;
    private final long visitsNeeded;
    private long visits;

    /** In this order. A unique value may have changed hands between any two batches, so its holders are all replaced or deleted first. */
    public enum Pass {
        CLEAR,
        PUT
    }

    /** A majority holds the work of {@code pass} through {@code lastKey}. */
    public record Position(Pass pass, byte @Nullable [] lastKey) {
        boolean covers(Pass other, Key key) {
            return pass == other ? lastKey != null && key.compareTo(new Key(lastKey)) <= 0 : pass == Pass.PUT;
        }
    }

    Rewriter(Assignment job, Shift shift, Survey survey, Fence fence, List<UUID> collections) {
        this.job = job;
        this.shift = shift;
        this.survey = survey;
        this.group = fence.group();
        this.clock = job.site().clock();
        this.transactions = new Transactions(fence, job.hosts().fence(), job.hold());
        this.replacements = new Replacements(transactions);
        this.throttle = new Throttle(job, group, "rewriting documents");
        this.reloads = new Reloads(shift);
        this.commands = job.hosts().fence();
        this.collections = collections;
        this.damaged = survey.damage().collections().stream()
                .filter(Set.copyOf(collections)::contains)
                .collect(Collectors.toMap(Function.identity(), survey::collection));
        this.hasRivals =
                Set.copyOf(Maps.filterValues(damaged, Kept::hasRivalValues).keySet());
        this.lastSaved = clock.uptime();
        this.visitsNeeded = survey.damage().documents() * (hasRivals.isEmpty() ? 1 : 2);
    }

    void run() {
        Optional<Position> saved = shift.saved(Position.class);
        saved.ifPresent(_ -> job.hold().post("continuing the rewind of " + job.shard() + " from saved progress"));
        Position from = saved.orElse(new Position(Pass.CLEAR, null));
        shutOutEarlierCommands();
        damaged.values().forEach(collection -> reloads.attempt(collection, () -> dropSurplusIndexes(collection)));
        job.hold().note("rewriting documents");
        LargeDocuments.runInTurnIf(survey.foundLargeDocuments(), job.hold()::progressed, () -> rewriteDocuments(from));
        Parallel.forEach(
                INDEX_BUILDS_AT_ONCE,
                damaged.values(),
                collection -> reloads.attempt(collection, () -> restoreIndexes(collection)));
    }

    private void rewriteDocuments(Position from) {
        if (from.pass() == Pass.CLEAR && !hasRivals.isEmpty()) {
            run(Pass.CLEAR, from);
            // Clearing again, once documents are back, would remove them.
            shift.save(new Position(Pass.PUT, null));
        }
        visits = visitsNeeded - survey.damage().documents();
        run(Pass.PUT, from);
    }

    private void run(Pass pass, Position from) {
        try (InFlight<Key> inFlight = new InFlight<>(Fence.LANES, key -> reached(pass, key))) {
            Batcher<Finding> batches = new Batcher<>(
                    BATCH_DOCUMENTS,
                    BATCH_BYTES,
                    batch -> inFlight.add(admit(pass, batch), batch.getLast().key()));
            survey.visitWrong(finding -> {
                reportProgress();
                Finding due = from.covers(pass, finding.key()) ? null : dueIn(pass, finding);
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
        double done = Math.min(1, (double) ++visits / visitsNeeded);
        job.hold().report((long) (done * survey.wrongBytes()), survey.wrongBytes());
    }

    /** Under a collation, deleting an unwanted id in the second pass could remove a wanted one that equals it. */
    private @Nullable Finding dueIn(Pass pass, Finding finding) {
        Kept collection = damaged.get(finding.key().collection());
        if (collection == null) {
            return null;
        }
        // A replacement carries its id twice, which the largest documents leave no room for.
        boolean replaceable = finding.remedy() == Remedy.REPLACE
                && collection.takesReplacements()
                && finding.body().length <= BATCH_BYTES;
        if (!hasRivals.contains(collection.uuid())) {
            return pass == Pass.CLEAR ? null : replaceable ? finding : finding.renewed();
        }
        if (pass == Pass.CLEAR) {
            return replaceable ? finding : finding.cleared();
        }
        return finding.wanted() && !(replaceable && replacements.cover(finding.key())) ? finding.renewed() : null;
    }

    private Runnable admit(Pass pass, List<Finding> batch) {
        Kept collection = survey.collection(batch.getFirst().key().collection());
        List<byte[]> bodies = Lists.transform(batch, Finding::body);
        job.hold().addBytesRead(bodies.stream().mapToLong(body -> body.length).sum());
        BooleanSupplier replacing = replacements.of(collection, batch);
        return throttle.admit(
                bodies,
                () -> reloads.attempt(collection, () -> {
                    if (!replacing.getAsBoolean()) {
                        transactions.renew(
                                collection, pass == Pass.CLEAR ? Lists.transform(batch, Finding::cleared) : batch);
                    }
                }));
    }

    private void reached(Pass pass, Key key) {
        if (clock.since(lastSaved).compareTo(SAVE_EVERY) >= 0) {
            shift.checkpoint(new Position(pass, key.floor().bytes()));
            lastSaved = clock.uptime();
        }
    }

    /** The {@link Fence} covers only documents. An earlier restore's holder counts too, so undamaged collections do. */
    private void shutOutEarlierCommands() {
        CommandFence.revoke(group);
        for (UUID reachable : IndexBuilds.unanswered(group, commands)) {
            if (collections.contains(reachable)) {
                reloads.add(survey.collection(reachable), LATE_BUILD);
            }
        }
    }

    private void dropSurplusIndexes(Kept collection) {
        indexes(collection).drop(commands, collection.indexChanges(job.shard()).surplus());
    }

    /** Hiding comes last, as the server keeps one index visible that can serve the shard key. */
    private void restoreIndexes(Kept collection) {
        IndexChanges changes = collection.indexChanges(job.shard());
        Indexes indexes = indexes(collection);
        indexes.hide(commands, changes.toUnhide(), false);
        if (!changes.missing().isEmpty()) {
            job.hold().note("building indexes");
            if (!new IndexBuilds(indexes, commands).build(changes.missing(), "rewind")) {
                reloads.add(collection, LATE_BUILD);
                return;
            }
        }
        indexes.hide(commands, changes.toHide(), true);
    }

    private Indexes indexes(Kept collection) {
        return new Indexes(group, collection.name(), collection.uuid());
    }
}
