package cutline.restore.protocol;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Window;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.DirtyMark;
import cutline.control.DirtySpans;
import cutline.control.LateMember;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.job.LogReceipt;
import cutline.job.PollBackoff;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Keeps the target's own backups true across a restore. {@code archive} is empty if the target has no store. */
public record TargetArchive(Control control, Optional<Archive> archive, Clock clock) {
    private static final Duration LOG_PATIENCE = Duration.ofMinutes(2);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(5);
    private static final long A_MOMENT_SECONDS = 4;

    /** For a restore from another store, as this one may be the very thing that was lost. Empty unless it answers in time. */
    public <T> Optional<T> askBriefly(Duration patience, Function<Archive, Optional<T>> question) {
        return CompletableFuture.supplyAsync(() -> archive.flatMap(question), Thread::startVirtualThread)
                .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    /** A restore that needs nothing of this store does not wait out all its retries. The write may then land later. */
    private void write(State state, Consumer<Archive> write) {
        if (state.request().from() == null || state.request().undoable()) {
            archive.ifPresent(write);
        } else if (archive.isPresent()) {
            Function<Archive, Optional<Archive>> writing = own -> {
                write.accept(own);
                return archive;
            };
            if (askBriefly(WRITE_PATIENCE, writing).isEmpty()) {
                throw new StoreUnavailable("it took no write within " + Units.span(WRITE_PATIENCE), null);
            }
        }
    }

    /** Whether the target has been given a store, even one that it cannot use now. */
    boolean isSetUp() {
        return archive.isPresent() || control.settings().get(Rows.ONLY).isPresent();
    }

    /** False if {@code time} will never be stored, because a log or an image is missing. */
    boolean willLog(ClusterTime time) {
        return archive.map(own -> own.viewWithDirtySpans().window())
                .filter(window -> window.contains(time) || willCover(window, time))
                .isPresent();
    }

    static boolean isOffered(ArchiveView logged, ClusterTime time) {
        return logged.withdrawn().stream().noneMatch(withdrawn -> withdrawn.contains(time));
    }

    /** The last time that the logs were hurried to, if that was a moment before {@code now}: it shows them keeping up. */
    ClusterTime justLoggedOr(ClusterTime now) {
        return control.operations()
                .running()
                .map(Operation::cut)
                .filter(cut -> now.seconds() - cut.seconds() <= A_MOMENT_SECONDS)
                .orElse(now);
    }

    /** Waits for a view that covers {@code time}, dirty or not. Empty if none ever will. */
    public Optional<ArchiveView> awaitLogged(String operation, ClusterTime time, HeldLease heldLease) {
        return awaitLogged(operation, time, UnaryOperator.identity(), heldLease);
    }

    /** The same for a restore that may need no group's part of the view. Each group vouches for its own, so none is read. */
    Optional<ArchiveView> awaitReceipts(String operation, ClusterTime time, HeldLease heldLease) {
        if (archive.isEmpty()) {
            return Optional.empty();
        }
        return isSoonLogged(operation, time, heldLease)
                ? Optional.of(heldLease
                        .waiting(archive.get()::viewOnDemand)
                        .asLogged()
                        .ignoringWithdrawals())
                : awaitLogged(operation, time, heldLease);
    }

    /** Whether every group vouches for {@code time} within a moment. */
    boolean isSoonLogged(String operation, ClusterTime time, HeldLease heldLease) {
        hurryLogs(operation, time);
        return LogReceipt.awaitAll(control, archive.orElseThrow().store(), time, heldLease, clock);
    }

    /** As {@link #awaitLogged(String, ClusterTime, HeldLease)}, for the shards that {@code narrowed} leaves in the window. */
    public Optional<ArchiveView> awaitLogged(
            String operation, ClusterTime time, UnaryOperator<Window> narrowed, HeldLease heldLease) {
        if (archive.isEmpty()) {
            return Optional.empty();
        }
        hurryLogs(operation, time);
        Duration start = clock.uptime();
        PollBackoff backoff = new PollBackoff(heldLease, clock);
        ArchiveView view = heldLease.waiting(archive.get()::viewWithDirtySpans);
        while (true) {
            Window window = narrowed.apply(view.window());
            if (window.contains(time)) {
                return Optional.of(view);
            }
            if (!willCover(window, time)) {
                return Optional.empty();
            }
            Duration waited = clock.since(start);
            if (waited.compareTo(LOG_PATIENCE) > 0 && waited.compareTo(logPatience()) > 0) {
                throw new Failure(
                        "the log has not reached the present in "
                                + logPatience().toSeconds()
                                + " s, so the restore could not be undone; see 'cutline status', or pass --method load --no-undo");
            }
            backoff.pause("waiting for the log to reach the present");
            ArchiveView nearer = view.nearerTo(time);
            heldLease.waiting(nearer::window);
            view = nearer;
        }
    }

    /** After the first live change, failing would lift no block. */
    private Duration logPatience() {
        return State.rows(control)
                .value(Rows.ONLY)
                .filter(state -> state.phase().changesLiveData())
                .map(_ -> Job.LONGEST_STORE_OUTAGE)
                .orElse(LOG_PATIENCE);
    }

    public void hurryLogs(String operation, ClusterTime time) {
        if (control.operations()
                .running()
                .map(Operation::cut)
                .filter(cut -> !cut.isBefore(time))
                .isEmpty()) {
            control.operations().publishCut(operation, time);
        }
    }

    /**
     * Keeps {@code now} from expiring, and so proves that the store takes writes. A restore from another store goes on
     * without one that does not: the result then has no archive.
     */
    TargetArchive provenWritable(State state, ClusterTime now, HeldLease heldLease) {
        try {
            return heldLease.waiting(() -> {
                write(state, own -> own.ledger().pin(state.operation(), now));
                return this;
            });
        } catch (StoreUnavailable | Failure e) {
            if (state.request().from() == null) {
                throw e;
            }
            heldLease.post("this cluster's own store cannot be used: " + e.getMessage());
            return new TargetArchive(control, Optional.empty(), clock);
        }
    }

    /** Takes every time out of the window that is later than what {@code unchangedAt} gives. */
    void beginDirtySpan(String operation, Scope scope, ClusterTime now, Supplier<ClusterTime> unchangedAt) {
        DirtySpans spans = new DirtySpans(control);
        // The row comes first: it keeps the logs from offering later times, however long the store takes.
        if (scope.whole()) {
            spans.begin(operation, now);
        } else {
            spans.beginPartial(operation, now);
        }
        // They went on until the row was there, and whoever wrote it may have been paused.
        ClusterTime after = unchangedAt.get();

        if (spans.isOpen(operation)) {
            archive.ifPresent(own -> own.ledger().beginDirty(operation, after, scope.replaced()));
        }
    }

    /** Whether the store soon has every span that the cluster has recorded. */
    boolean takesDirtySpans() {
        return askBriefly(WRITE_PATIENCE, own -> {
                    new DirtySpans(control).copyTo(own.ledger());
                    return archive;
                })
                .isPresent();
    }

    void markDirty(Dirty dirty) {
        control.dirtyMark().put(Rows.ONLY, new DirtyMark(dirty.operation(), dirty.describe()));
    }

    /** Records in the control tables which times {@code state}, whose outcome is decided, has left mixed. */
    static void settle(Control control, State state) {
        ClusterTime cleanAt = Objects.requireNonNull(state.verdict()).cleanAt();
        // Not the block's final time: a successor that has to block after all clears that, with the span begun.
        ClusterTime blockingSince = state.block().since();
        if (cleanAt != null) {
            new DirtySpans(control).end(cleanAt);
        } else if (blockingSince.isAfter(ClusterTime.MIN) && state.frozen() == null && state.canLeaveMixture()) {
            new DirtySpans(control).abandon(state.operation(), blockingSince);
        }
        mirror(control, state);
    }

    /** Tells the store, after {@link #settle}. If that fails, the log's holder does it before it stores anything later. */
    void publish(State state) {
        ClusterTime cleanAt = Objects.requireNonNull(state.verdict()).cleanAt();
        write(state, own -> {
            new DirtySpans(control).copyTo(own.ledger());
            if (cleanAt != null) {
                own.ledger().endDirty(cleanAt);
            }
            if (state.frozen() == null) {
                own.ledger().unpinSources(state.operation());
            }
            if (state.request().method() == Request.Method.FILES
                    && state.request().from() == null) {
                // Each group arms alone, so one may have left a member long before the restore ended.
                pinsOfLateMembers(state.operation())
                        .forEach(pin -> own.ledger().pin(pin, state.request().time()));
            }
            own.ledger().unpin(state.operation());
        });
    }

    /** For those that have yet to build their files. */
    public List<String> pinsOfLateMembers(String operation) {
        return control.lateMembers().stream()
                .filter(late -> late.operation().equals(operation) && late.step() == LateMember.Step.BUILDING)
                .map(LateMember::pin)
                .toList();
    }

    /** Makes the mark that backups read agree with {@code state}, whose outcome is decided. */
    static void mirror(Control control, State state) {
        Dirty dirty = state.dirty();
        Optional<DirtyMark> wanted =
                Optional.ofNullable(dirty).map(mark -> new DirtyMark(mark.operation(), mark.describe()));
        if (control.dirtyMark().value(Rows.ONLY).equals(wanted)) {
            return;
        }
        if (wanted.isPresent()) {
            control.dirtyMark().put(Rows.ONLY, wanted.get());
        } else {
            // The state is read again after the mark, so a mark that a later restore has set is left alone.
            control.dirtyMark()
                    .deleteIf(
                            Rows.ONLY,
                            mark -> State.rows(control)
                                    .value(Rows.ONLY)
                                    .filter(latest -> latest.dirty() == null)
                                    .isPresent());
        }
    }

    /** A leader that was paused can pin after its restore has ended, and that would stop retention for ever. */
    public void unpinEnded() {
        archive.ifPresent(own -> own.ledger().unpinEnded(this::hasEnded));
    }

    private boolean hasEnded(String pin) {
        return LateMember.isPin(pin)
                ? control.lateMembers().stream().map(LateMember::pin).noneMatch(pin::equals)
                : control.operations().hasEnded(pin) && pinsOfLateMembers(pin).isEmpty();
    }

    private static boolean willCover(Window window, ClusterTime time) {
        List<Coverage> covering =
                window.groups().stream().filter(group -> group.willCover(time)).toList();
        return covering.stream()
                .filter(group -> group.group().leads())
                .map(leader -> leader.epochs().getLast())
                .map(Epoch::shards)
                .anyMatch(shards -> shards.stream()
                        .filter(shard -> shard.holdsAt(time))
                        .allMatch(shard -> covering.stream()
                                // A log that has not noticed its shard's return goes on, and never counts again.
                                .anyMatch(group -> group.group().shard().equals(shard.shard())
                                        && group.epochs().stream().anyMatch(epoch -> shard.holdsAt(epoch.start())))));
    }
}
