package cutline.log;

import com.google.common.primitives.Bytes;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Membership;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.control.DirtySpans;
import cutline.control.Lease;
import cutline.control.TtlPauseCopies;
import cutline.control.VersionDrops;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.Coordinators;
import cutline.mongo.NoOp;
import cutline.mongo.Release;
import cutline.oplog.ExcludedNames;
import cutline.oplog.NotUnderstood;
import cutline.owner.StoreRecords;
import cutline.owner.UnprovenCopies;
import cutline.run.RunRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps one group's log, epoch after epoch, for as long as it holds the lease. */
public final class LogJob implements Job {
    private static final Duration BETWEEN_EPOCHS = Duration.ofSeconds(1);

    /** No time is restorable meanwhile anyway, as that log is behind. */
    private static final Duration WAIT_FOR_CONFIG_LOG = Duration.ofMinutes(1);

    /** After a batch this large there is probably more to read at once. */
    private static final int BACKLOG_BYTES = 4 << 20;

    private static final byte[] DIRTY_SPANS = DirtySpans.ROW.getBytes(StandardCharsets.UTF_8);
    private static final List<byte[]> TTL_PAUSES = List.of(
            TtlPauseCopies.RUNNING_ROWS.getBytes(StandardCharsets.UTF_8),
            TtlPauseCopies.ENDED_ROWS.getBytes(StandardCharsets.UTF_8));

    private final AgentContext context;
    private final Archive archive;
    private final BooleanSupplier inCluster;
    private final Runnable requireOwnGroup;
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
    }

    @Override
    public void run(HeldLease heldLease) {
        archive.ledger()
                .register(context.group(), () -> context.control().leases().groupsHolding(Lease.LOG));
        // The store may be a copy, or have been put back. What it lacks must be there before it gets any later time.
        new StoreRecords(context.control(), archive).reconcile();
        new UnprovenCopies(context.control(), archive)
                .reconcile(context.group(), context.clock().now());
        if (context.group().leads()) {
            context.cluster().erasures().copyTo(archive);
        }
        heldLease.progressed();
        ChainWriter<LogState, RunRef> chain = LogHole.takeOverBefore(archive, context.group(), heldLease::takeOver);
        while (true) {
            try {
                LogPosition position = chain.state().position();
                if (position != null) {
                    follow(chain, heldLease, chain.state().epochs().getLast(), position.replayFrom(), position);
                } else if (inCluster.getAsBoolean()) {
                    beginEpoch(chain, heldLease);
                }
            } catch (Gap | NotUnderstood e) {
                endEpoch(chain, heldLease, String.valueOf(e.getMessage()));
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
        follow(
                chain,
                heldLease,
                new Epoch(chain.state().nextEpochNumber(), start, start, shards, null),
                entryAtJoining.orElse(ofOpen),
                null);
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
        return joined.filter(
                time -> time.isAfter(ClusterTime.MIN) && Joining.isUnloggedSince(time, context.group(), archive));
    }

    private void follow(
            ChainWriter<LogState, RunRef> chain,
            HeldLease heldLease,
            Epoch epoch,
            ClusterTime readFrom,
            @Nullable LogPosition resumeAt) {
        ShardHistory shards = tracksShards() ? new ShardHistory(context.member().server(), epoch.shards()) : null;
        copyDirtySpans();
        copyTtlPauses();
        ExclusionMarks marks =
                new ExclusionMarks(archive.exclusions(), context.controlSnapshot(), context.destinations(heldLease));
        ExcludedNames excluded = marks.collections().names();
        // A copy that is still under way may have left out more than the store shows.
        boolean mayBeCopying = context.controlSnapshot().get().operation() != null;
        List<CatalogEntry> unmarked = resumeAt == null || excluded.names().isEmpty()
                ? List.of()
                : heldLease.waiting(() -> UnmarkedCollections.in(archive, context.group()));
        marks.findIdle(unmarked);
        try (Tail tail = new Oplog(context, heldLease).tailFrom(readFrom);
                Slicer slicer = new Slicer(
                        chain,
                        archive.wrongTimes(),
                        heldLease,
                        epoch,
                        resumeAt,
                        shards,
                        new AmbiguousUpdates(tail::source, context.place()::primary),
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
                                context.clock()));
                Coordinators coordinators = new Coordinators(context.cluster(), context.clock())) {
            // A cursor does not outlive its server, so no upgrade can come between this and the entries.
            Release.of(tail.source()).requireKnown();
            try {
                read(tail, slicer, coordinators, new SliceTimer(context, epoch.start()), heldLease);
            } catch (Gap | NotUnderstood | MongoException e) {
                // What has been read is good, and may have left the oplog by the time a successor looks.
                if (slicer.isAheadOfStore()) {
                    slicer.commit();
                }
                throw e;
            }
        }
    }

    private void read(Tail tail, Slicer slicer, Coordinators coordinators, SliceTimer pace, HeldLease heldLease) {
        boolean removed = false;
        while (true) {
            List<byte[]> entries = tail.batch();
            requireWrittenByGroup(entries);
            if (context.group().leads() && entries.stream().anyMatch(LogJob::mayChangeDirtySpans)) {
                copyDirtySpans();
            }
            if (context.group().leads()) {
                entries.stream()
                        .filter(VersionDrops::mayBeIn)
                        .map(Oplog::timeOf)
                        .max(Comparator.naturalOrder())
                        .ifPresent(new VersionDrops(context.control())::note);
            }
            if (context.group().leads() && entries.stream().anyMatch(LogJob::mayChangeTtlPauses)) {
                copyTtlPauses();
            }
            entries.forEach(slicer::accept);
            slicer.learnFrom(coordinators);
            heldLease.progressed();
            pace.step(slicer, !entries.isEmpty());
            if (entries.stream().mapToInt(entry -> entry.length).sum() < BACKLOG_BYTES) {
                // This batch was read after the removal was known, and one that has joined again may never be idle.
                if (removed) {
                    throw new Gap("the shard was removed from the cluster");
                }
                removed = !inCluster.getAsBoolean();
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

    private void copyTtlPauses() {
        if (context.group().leads()) {
            new TtlPauseCopies(archive.store()).copyFrom(context.control().table());
        }
    }

    private static boolean mayChangeTtlPauses(byte[] entry) {
        return TTL_PAUSES.stream().anyMatch(rows -> Bytes.indexOf(entry, rows) >= 0);
    }

    private void endEpoch(ChainWriter<LogState, RunRef> chain, HeldLease heldLease, String reason) {
        requireOwnGroup.run();
        // Every link lists every epoch.
        LogState state =
                chain.state().withoutEpochsBefore(archive.ledger().read().floor());
        state.openEpoch()
                .ifPresent(epoch -> chain.commit(state.with(epoch.ended(reason), null, 0), List.of(), List.of()));
        heldLease.post("the log of " + heldLease.lease().group().name() + " has a gap: " + reason);
    }

    private boolean tracksShards() {
        return context.group().role() == Group.Role.CONFIG;
    }
}
