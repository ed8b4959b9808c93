package cutline.restore.files;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.control.Lease;
import cutline.restore.protocol.Report;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far one group has come. Its holder saves it in the lease, for a successor and for the leader.
 *
 * @param unwritten the collections whose built files cannot be used, by their UUIDs in the backup
 * @param armed whether the members have taken the files of the others
 * @param searchedTo no client has changed those up to here, nor any staging collection once the group is ready; see {@link
 *     StagingWatch}. Null before the first search
 * @param marks once the group is ready, the sum of {@link cutline.restore.staging.StagingCopy#marks} over all that it filled
 */
public record FilesProgress(
        Group group,
        GroupState state,
        List<UUID> unwritten,
        boolean armed,
        @Nullable ClusterTime searchedTo,
        long marks) {
    /** {@code lease} must be a restore's. Empty unless that is by files, and has come so far. */
    public static Optional<FilesProgress> of(Lease lease) {
        return lease.saved(Report.class)
                .map(report -> report.saved().get(FilesTasks.FILL))
                .map(saved -> Records.fromDocument(saved, FilesProgress.class));
    }

    static FilesProgress start(Group group) {
        return new FilesProgress(group, GroupState.REQUESTING, List.of(), false, null, 0);
    }

    FilesProgress in(GroupState next) {
        return new FilesProgress(group, next, unwritten, armed, searchedTo, marks);
    }

    FilesProgress builtWithout(List<UUID> collections) {
        return new FilesProgress(group, GroupState.QUEUED, collections, armed, searchedTo, marks);
    }

    FilesProgress armedBy(ClusterTime searched) {
        return new FilesProgress(group, GroupState.FINISHING, unwritten, true, searched, marks);
    }

    FilesProgress searched(ClusterTime time) {
        return new FilesProgress(group, state, unwritten, armed, time, marks);
    }

    FilesProgress ready(GroupSteps.Filled filled) {
        return new FilesProgress(group, GroupState.READY, unwritten, armed, filled.intactAt(), filled.marks());
    }

    boolean isReady() {
        return state == GroupState.READY;
    }

    boolean isPastBuild() {
        return GroupState.BUILDING.isBefore(state);
    }

    boolean isPastRestarts() {
        return GroupState.ADOPTING.isBefore(state);
    }

    ClusterTime requireSearchedTo() {
        return Objects.requireNonNull(searchedTo);
    }
}
