package cutline.log;

import com.google.common.primitives.Bytes;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LatePart;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.chain.ChainWriter;
import cutline.control.DirtySpans;
import cutline.control.Lease;
import cutline.control.RowCopies;
import cutline.control.VersionDrops;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.job.Faults;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.LogReceiptWriter;
import cutline.mongo.Coordinators;
import cutline.mongo.MemberOplog;
import cutline.mongo.NoOp;
import cutline.mongo.Release;
import cutline.oplog.ExcludedNames;
import cutline.oplog.NotUnderstood;
import cutline.owner.Decisions;
import cutline.run.RunRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one group's log, epoch after epoch, for as long as it holds the lease. */
public final class LogJob implements Job {
    private static final Logger LOG = LoggerFactory.getLogger(LogJob.class);
    private static final Duration BETWEEN_EPOCHS = Duration.ofSeconds(1);

    /** No time is restorable meanwhile anyway, as that log is behind. */
    private static final Duration WAIT_FOR_CONFIG_LOG = Duration.ofMinutes(1);

    /** How long the running log waits at a time while a gap is filled. */
    private static final Duration FILLING_TURN = Duration.ofSeconds(5);

    /** After a batch this large there is probably more to read at once. */
    private static final int BACKLOG_BYTES = 4 << 20;

    private static final LogMemory MEMORY = LogMemory.of(Budget.ofProcess());

    private static final byte[] DIRTY_SPANS = DirtySpans.ROW.getBytes(StandardCharsets.UTF_8);
    private static final List<byte[]> COPIED_ROWS = RowCopies.ALL_ROWS.stream()
            .map(rows -> rows.getBytes(StandardCharsets.UTF_8))
            .toList();

    private final AgentContext context;
    private final Archive archive;
    private final BooleanSupplier inCluster;
    private final Runnable requireOwnGroup;
    private final ErasuresOverGap erasuresOverGap;
    private long provenTerm = Long.MIN_VALUE;
    private boolean mayGoBack = true;

    /**
     * @param inCluster turns false once this group is no longer one of the cluster's shards
     * @param requireOwnGroup throws if the agent's member has been split off from the group
     */
    public LogJob(AgentContext context, Archive archive, BooleanSupplier inCluster, Runnable requireOwnGroup) {
        this.context = context;
        this.archive = archive;
        this.inCluster = inCluster;
        this.requireOwnGroup = requireOwnGroup;
        this.erasuresOverGap = new ErasuresOverGap(archive, context.group());
    }

    @Override
    public void run(HeldLease heldLease) {
        archive.ledger()
                .register(context.group(), () -> context.control().leases().groupsHolding(Lease.LOG));
        // The store may be a copy, or have been put back. What it lacks must be there before it gets any later time.
        new Decisions(context.control(), context.cluster().erasures())
                .join(archive, List.of(context.group()), context.clock().now());
        heldLease.progressed();
        ChainWriter<LogState, RunRef> chain = LogHole.takeOverBefore(archive, context.group(), heldLease::takeOver);
        while (true) {
            try {
                LogPosition position = chain.state().position();
                if (position != null) {
                    resume(chain, heldLease, position);
                } else if (inCluster.getAsBoolean()) {
                    beginEpoch(chain, heldLease);
                }
            } catch (Gap | NotUnderstood e) {
                endEpoch(chain, heldLease, e);
            } catch (ExclusionMarks.ListChanged goOnFromLastSlice) {
                continue;
            }
            heldLease.pause(BETWEEN_EPOCHS);
        }
    }

    private void beginEpoch(ChainWriter<LogState, RunRef> chain, HeldLease heldLease) {
        Optional<ClusterTime> joined = unloggedJoining(heldLease);
        Oplog oplog = new Oplog(context, heldLease);
        ClusterTime ofOpen = oplog.startOfOpenTransactions();
        // A transaction that the search missed was decided before this no-op, so the epoch does not need it.
        ClusterTime start = NoOp.write(context.place().primary());
        Optional<ClusterTime> entryAtJoining =
                joined.filter(start::isAfter).flatMap(time -> oplog.reachBack(ofOpen, time));
        if (entryAtJoining.isPresent()) {
            // What is not understood there, such as the end of an earlier transaction, must not hold up the log.
            mayGoBack = false;
            start = joined.get();
        }
        if (context.group().leads() && !chain.state().epochs().isEmpty()) {
            // Anything may have happened in the gap.
            new VersionDrops(context.control()).note(start);
        }
        List<Membership> shards =
                tracksShards() ? ShardHistory.readAt(context.member().server(), start) : List.of();
        Epoch epoch = new Epoch(chain.state().nextEpochNumber(), start, start, shards, null);
        boolean followsGap = chain.state().epochs().stream().anyMatch(ended -> ended.late() != null);
        // Only a stored start bounds the gap before it, so that is looked after once this epoch is resumed.
        BooleanSupplier yields = () -> followsGap && chain.state().position() != null;
        slice(
                chain,
                heldLease,
                epoch,
                null,
                () -> oplog.tailFrom(entryAtJoining.orElse(ofOpen)),
                (tail, slicer) -> follow(tail, slicer, epoch, yields, heldLease));
    }

    private void resume(ChainWriter<LogState, RunRef> chain, HeldLease heldLease, LogPosition position) {
        Oplog oplog = new Oplog(context, heldLease);
        Epoch epoch = chain.state().epochs().getLast();
        try (AwaitedEntries awaited =
                AwaitedEntries.of(chain.state(), oplog, context.clock()).orElse(null)) {
            BooleanSupplier yields = () -> awaited != null && awaited.isDecided();
            slice(
                    chain,
                    heldLease,
                    epoch,
                    position,
                    () -> oplog.tailFrom(position.replayFrom()),
                    (tail, slicer) -> follow(tail, slicer, epoch, yields, heldLease));
            if (awaited != null) {
                fillGap(chain, heldLease, awaited);
            }
        }
    }

    /** Takes one turn. Nothing that goes wrong with the returned member may cost the running log its epoch. */
    private void fillGap(ChainWriter<LogState, RunRef> chain, HeldLease heldLease, AwaitedEntries awaited) {
        try {
            ClusterTime end = awaited.epoch().settled();
            if (end.isBefore(archive.ledger().read().floor())) {
                throw new Gap("what follows has expired");
            }
            slice(chain, heldLease, awaited.epoch(), awaited.position(), awaited::tail, (tail, slicer) -> {
                heldLease.waiting(() -> {
                    erasuresOverGap.requireNoneShown(awaited, tail.source());
                    return true;
                });
                readLate(tail, slicer, awaited, heldLease);
            });
        } catch (Gap | NotUnderstood noMore) {
            for (Epoch epoch : chain.state().epochs()) {
                if (epoch.number() == awaited.epoch().number() && epoch.late() != null) {
                    chain.commit(
                            chain.state().withLate(epoch.number(), epoch.late().closed(), 0), List.of(), List.of());
                    heldLease.post("the gap in the log of " + context.group().name() + " is filled no further than "
                            + epoch.late().settled().describe() + ": " + noMore.getMessage());
                }
            }
        } catch (MongoException awayAgain) {
            LOG.info("filling the gap will be tried again: {}", Faults.describe(awayAgain));
        }
    }

    private void readLate(Tail tail, Slicer slicer, AwaitedEntries awaited, HeldLease heldLease) {
        Duration began = context.clock().uptime();
        // A turn that ends among the entries that were read before would be repeated for ever.
        while (!tail.batch().isEmpty()
                && (!slicer.canCommit() || context.clock().since(began).compareTo(FILLING_TURN) < 0)) {
            tail.batch().stream().takeWhile(awaited::wants).forEach(slicer::accept);
            if (!awaited.wants(tail.batch().getLast())) {
                throw new Gap("the log's new start comes next");
            }
            heldLease.progressed();
            tail.advance();
        }
    }

    /** When this shard joined, if no log of it has been kept since. */
    private Optional<ClusterTime> unloggedJoining(HeldLease heldLease) {
        if (context.group().leads() || !mayGoBack) {
            return Optional.empty();
        }
        Duration began = context.clock().uptime();
        Optional<ClusterTime> joined = Joining.timeOf(context.group(), archive);
        while (joined.isEmpty() && context.clock().since(began).compareTo(WAIT_FOR_CONFIG_LOG) < 0) {
            heldLease.pause(BETWEEN_EPOCHS);
            joined = Joining.timeOf(context.group(), archive);
        }
        return joined.filter(time ->
                time.isAfter(ClusterTime.MIN) && Joining.isUnloggedSince(time, context.group(), _ -> true, archive));
    }

    /** Stores what {@code reading} gives the slicer. */
    private void slice(
            ChainWriter<LogState, RunRef> chain,
            HeldLease heldLease,
            Epoch epoch,
            @Nullable LogPosition resumeAt,
            Supplier<Tail> opening,
            BiConsumer<Tail, Slicer> reading) {
        ShardHistory shards = tracksShards() ? new ShardHistory(context.member().server(), epoch.shards()) : null;
        copyDirtySpans();
        if (context.group().leads()) {
            for (RowCopies copies : RowCopies.allIn(archive.store())) {
                copies.endForgotten(context.control().table(), chain.state().settled());
                copies.reopenEnded(context.control().table(), chain.state().settled());
            }
        }
        copyRows();
        ExclusionMarks marks =
                new ExclusionMarks(archive.exclusions(), context.controlSnapshot(), context.destinations(heldLease));
        ExcludedNames excluded = marks.collections().names();
        // A copy that is still under way may have left out more than the store shows.
        boolean mayBeCopying = context.controlSnapshot().get().operation() != null;
        List<CatalogEntry> unmarked =
                resumeAt == null || !epoch.isOpen() || excluded.names().isEmpty()
                        ? List.of()
                        : heldLease.waiting(() -> UnmarkedCollections.in(archive, context.group()));
        marks.findIdle(unmarked);
        try (Tail tail = opening.get();
                Slicer slicer = new Slicer(
                        chain,
                        archive.wrongTimes(),
                        heldLease,
                        epoch,
                        resumeAt,
                        shards,
                        new AmbiguousUpdates(
                                tail::source,
                                context.place()::primary,
                                RegularCollections.of(archive, context.group(), epoch)),
                        marks,
                        new KeptOutputs(
                                excluded,
                                mayBeCopying ? List.of() : unmarked,
                                new WorkingHistory(tail::source, heldLease)),
                        new FillSources(archive, context.group(), context.controlSnapshot()),
                        new UnknownForms(
                                archive.withdrawals(),
                                context.group(),
                                marks.collections(),
                                heldLease,
                                context.clock()),
                        new UnloggedViews(tail::source),
                        MEMORY)) {
            // A cursor does not outlive its server, so no upgrade can come between this and the entries.
            Release.of(tail.source()).requireKnown();
            try {
                reading.accept(tail, slicer);
            } catch (Gap | NotUnderstood | MongoException e) {
                // What has been read is good, and may have left the oplog by the time a successor looks.
                slicer.commitIfAhead();
                throw e;
            }
            slicer.commitIfAhead();
        }
    }

    /** Returns only if it has no backlog and {@code yields}. */
    private void follow(Tail tail, Slicer slicer, Epoch epoch, BooleanSupplier yields, HeldLease heldLease) {
        try (Coordinators coordinators = new Coordinators(context.cluster(), context.clock())) {
            read(
                    tail,
                    slicer,
                    coordinators,
                    new SliceTimer(context, archive.store(), epoch.start()),
                    yields,
                    heldLease);
        }
    }

    private void read(
            Tail tail,
            Slicer slicer,
            Coordinators coordinators,
            SliceTimer pace,
            BooleanSupplier yields,
            HeldLease heldLease) {
        boolean removed = false;
        LogReceiptWriter receipts = new LogReceiptWriter(archive, heldLease);
        while (true) {
            List<byte[]> entries = tail.batch();
            boolean inBacklog = entries.stream().mapToInt(entry -> entry.length).sum() >= BACKLOG_BYTES;
            if (inBacklog && MEMORY.worksAhead()) {
                tail.fetchAhead();
            }
            requireWrittenByGroup(entries);
            if (context.group().leads() && entries.stream().anyMatch(LogJob::mayChangeDirtySpans)) {
                new LostRestores(context.control()).requireNoneIn(entries, slicer.stored());
                copyDirtySpans();
            }
            if (context.group().leads()) {
                entries.stream()
                        .filter(VersionDrops::mayBeIn)
                        .map(MemberOplog::timeOf)
                        .max(Comparator.naturalOrder())
                        .ifPresent(new VersionDrops(context.control())::note);
            }
            if (context.group().leads() && entries.stream().anyMatch(LogJob::mayChangeCopiedRows)) {
                copyRows();
            }
            entries.forEach(slicer::accept);
            slicer.learnFrom(coordinators);
            heldLease.progressed();
            pace.step(slicer, !entries.isEmpty(), inBacklog);
            receipts.step(context.controlSnapshot().get().operation(), slicer.stored());
            if (!inBacklog) {
                // This batch was read after the removal was known, and one that has joined again may never be idle.
                if (removed) {
                    throw Gap.ofRemoval();
                }
                removed = !inCluster.getAsBoolean();
                if (!removed && yields.getAsBoolean()) {
                    return;
                }
                pace.pause(heldLease);
                tail.reviewSource();
            }
            tail.advance();
        }
    }

    /** A member that is split off writes nothing before it has elected itself, so one look for each term is enough. */
    private void requireWrittenByGroup(List<byte[]> entries) {
        long term = entries.isEmpty() ? provenTerm : LogPosition.termOf(entries.getLast());
        if (term != provenTerm) {
            requireOwnGroup.run();
            provenTerm = term;
        }
    }

    /** No time may become restorable before the ledger knows whether a restore was changing the cluster then. */
    private void copyDirtySpans() {
        if (context.group().leads()) {
            new DirtySpans(context.control()).copyTo(archive.ledger());
        }
    }

    private static boolean mayChangeDirtySpans(byte[] entry) {
        return Bytes.indexOf(entry, DIRTY_SPANS) >= 0;
    }

    private void copyRows() {
        if (context.group().leads()) {
            RowCopies.allIn(archive.store())
                    .forEach(copies -> copies.copyFrom(context.control().table()));
        }
    }

    private static boolean mayChangeCopiedRows(byte[] entry) {
        return COPIED_ROWS.stream().anyMatch(rows -> Bytes.indexOf(entry, rows) >= 0);
    }

    private void endEpoch(ChainWriter<LogState, RunRef> chain, HeldLease heldLease, Failure cause) {
        requireOwnGroup.run();
        String reason = String.valueOf(cause.getMessage());
        Optional<ClusterTime> rejoined = cause instanceof Gap ending && ending.isRemoval()
                ? new Rejoining(context.group(), archive, inCluster, context.clock()).within(chain.state(), heldLease)
                : Optional.empty();
        if (rejoined.isPresent()) {
            // Word of the removal may come once more after the split.
            if (rejoined.get().isAfter(chain.state().epochs().getLast().start())) {
                chain.commit(chain.state().splitAt(rejoined.get(), reason), List.of(), List.of());
                heldLease.post(context.group().name() + " joined again at "
                        + rejoined.get().describe());
            }
            return;
        }
        // Every link lists every epoch.
        LogState state =
                chain.state().withoutEpochsBefore(archive.ledger().read().floor());
        state.openEpoch()
                .map(epoch -> cause instanceof Gap gap && gap.mayBeFilled()
                        ? epoch.ended(reason)
                                .with(new LatePart(epoch.settled(), epoch.shards(), state.position(), epoch.settled()))
                        : epoch.ended(reason))
                .ifPresent(ended -> chain.commit(state.with(ended, null, 0), List.of(), List.of()));
        heldLease.post("the log of " + heldLease.lease().group().name() + " has a gap: " + reason);
    }

    private boolean tracksShards() {
        return context.group().role() == Group.Role.CONFIG;
    }
}
