package cutline.restore.files;

import cutline.base.ClusterTime;
import cutline.job.HeldLease;
import cutline.restore.protocol.TaskRun;
import cutline.work.Work;
import java.util.List;
import java.util.function.Consumer;

/** Takes one group through its {@link GroupState}s. It keeps nothing that a successor could not read back. */
public final class GroupFiles {
    private final FilesRows rows;
    private final GroupSteps steps;
    private final TaskRun taskRun;
    private final HeldLease heldLease;

    /** The progress is saved under {@code taskRun}. */
    public GroupFiles(FilesRows rows, GroupSteps steps, TaskRun taskRun) {
        this.rows = rows;
        this.steps = steps;
        this.taskRun = taskRun;
        this.heldLease = taskRun.heldLease();
    }

    /** Goes on from the saved state, and stops before the work of {@code end} or of any state after it. */
    public FilesProgress runUntil(GroupState end) {
        FilesProgress progress = taskRun.saved(FilesProgress.class)
                .orElse(FilesProgress.start(heldLease.lease().group()));
        while (progress.state().isBefore(end)) {
            Work.enter(progress.state().work());
            try {
                progress = step(progress);
            } catch (FilesNotTaken e) {
                String loading = progress.state() == GroupState.ADOPTING
                        ? " is loading every collection, as the files could not be taken: "
                        : " is loading its collections, as ";
                heldLease.post(progress.group().name() + loading + e.getMessage());
                rows.noteGivenUp(String.valueOf(e.getMessage()));
                progress = progress.in(GroupState.GIVING_UP);
            }
            heldLease.note("");
            taskRun.checkpoint(progress);
        }
        return progress;
    }

    private FilesProgress step(FilesProgress progress) {
        Consumer<ClusterTime> onSearched = time -> taskRun.save(progress.searched(time));
        return switch (progress.state()) {
            case REQUESTING -> {
                steps.requestBuilds();
                yield progress.in(GroupState.DEFINING);
            }
            case DEFINING -> {
                steps.defineIndexes();
                yield progress.in(GroupState.LOADING);
            }
            case LOADING -> {
                steps.loadPlanned();
                yield progress.in(steps.hasBuilds() ? GroupState.BUILDING : GroupState.FINISHING);
            }
            case BUILDING -> {
                steps.requireHarmlessRestarts();
                yield progress.builtWithout(steps.awaitBuilt());
            }
            case QUEUED -> {
                steps.requireHarmlessRestarts(); // The build may have taken hours.
                yield progress.in(GroupState.ADOPTING);
            }
            case ADOPTING -> progress.armedBy(steps.adopt(progress, onSearched));
            case GIVING_UP -> {
                giveUp();
                yield progress.in(GroupState.FINISHING);
            }
            case FINISHING -> progress.ready(steps.finish(progress, onSearched));
            case READY -> throw new IllegalStateException("nothing follows " + progress.state());
        };
    }

    /**
     * A member takes files only into a folder that still has the tripwire. So once that is dropped, each member that has
     * taken them, or yet will, has the emptying ahead of it in its oplog.
     */
    private void giveUp() {
        rows.permit(last -> new RestartPermit(List.of(), false, last.round()));
        FileSwapPlan plan =
                rows.swapPlan().fix(() -> FileSwapPlan.none(heldLease.lease().job()));
        if (!plan.collections().isEmpty()) {
            steps.dropTripwire();
            steps.emptyStaging(plan);
        }
    }
}
