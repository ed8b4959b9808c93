package cutline.restore.files;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far one group has come in taking its files. Its holder saves it in the lease.
 *
 * @param searchedTo no client has changed staging up to here; see {@link StagingWatch}. Null before the first search
 */
public record FilesProgress(
        Group group, Step step, @Nullable ClusterTime searchedTo) {
    /** It only moves down this list. */
    public enum Step {
        /** The config group waits for the shards. */
        DEFERRED,
        ADOPTING,
        /** The server builds the indexes that were not written. */
        ARMED,
        FINISHED,
        /** In place of either of the last two. Its members may differ in staging, which must be made anew. */
        GIVEN_UP
    }

    boolean hasEnded() {
        return step == Step.FINISHED || step == Step.GIVEN_UP;
    }

    FilesProgress at(Step next, @Nullable ClusterTime searched) {
        return new FilesProgress(group, next, searched);
    }

    ClusterTime requireSearchedTo() {
        return Objects.requireNonNull(searchedTo);
    }
}
