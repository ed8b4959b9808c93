package cutline.restore.steps;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Window;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.DirtyMark;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.job.Hold;
import cutline.job.Patience;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Keeps the target's own backups true across a restore. {@code archive} is empty if the target has no store. */
public record History(Control control, Optional<Archive> archive, Clock clock) {
    private static final Duration LOG_PATIENCE = Duration.ofMinutes(2);
    private static final long A_MOMENT_SECONDS = 4;

    /** Waits until {@code time} can be restored. False if it never will be, because a log or image is missing or bad. */
    boolean awaitRestorable(String operation, ClusterTime time, Hold hold) {
        return awaitLogged(operation, time, hold)
                .filter(view -> view.withdrawn().stream().noneMatch(withdrawn -> withdrawn.contains(time)))
                .isPresent();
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
    public Optional<ArchiveView> awaitLogged(String operation, ClusterTime time, Hold hold) {
        if (archive.isEmpty()) {
            return Optional.empty();
        }
        if (control.operations()
                .running()
                .map(Operation::cut)
                .filter(cut -> !cut.isBefore(time))
                .isEmpty()) {
            control.operations().publishCut(operation, time);
        }
        Duration start = clock.uptime();
        Patience patience = new Patience(hold, clock);
        ArchiveView view = hold.waiting(archive.get()::viewWithDirtySpans);
        while (true) {
            if (view.window().contains(time)) {
                return Optional.of(view);
            }
            if (!willCover(view.window(), time)) {
                return Optional.empty();
            }
            if (clock.since(start).compareTo(LOG_PATIENCE) > 0) {
                throw new Failure(
                        "the log has not reached the present in " + LOG_PATIENCE.toSeconds()
                                + " s, so the restore could not be undone; see 'cutline status', or pass --method load --no-undo");
            }
            patience.pause("waiting for the log to reach the present");
            ArchiveView nearer = view.nearerTo(time);
            hold.waiting(nearer::window);
            view = nearer;
        }
    }

    void markDirty(Dirty dirty, ClusterTime after) {
        control.dirtyMark().put(Rows.ONLY, new DirtyMark(dirty.operation(), dirty.describe()));
        archive.ifPresent(own -> own.ledger().beginDirty(dirty.operation(), after));
    }

    /** Makes the mark that backups read agree with {@code state}, whose outcome is decided. */
    void mirror(State state) {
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

    void markClean(ClusterTime cleanAt) {
        archive.ifPresent(own -> own.ledger().endDirty(cleanAt));
    }

    /** A leader that was paused can pin after its restore has ended, and that would stop retention for ever. */
    public void unpinEnded() {
        archive.ifPresent(own -> own.ledger().unpinEnded(control.operations()::hasEnded));
    }

    void unpin(State state) {
        if (state.request().from() == null) {
            archive.ifPresent(own -> own.ledger().unpin(state.operation()));
        }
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
                                .anyMatch(group -> group.group().shard().equals(shard.shard()))));
    }
}
