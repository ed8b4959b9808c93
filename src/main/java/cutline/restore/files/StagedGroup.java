package cutline.restore.files;

import cutline.filebuild.BuiltFiles;
import cutline.mongo.OplogSize;
import cutline.restore.fence.Tripwire;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What {@link GroupFileSwap} needs of the group that holds the staging collections. A call that throws may or may not
 * take effect, then or later.
 */
public interface StagedGroup {
    /** @param majority how many of the members that vote must hold a write */
    record Membership(List<DataMember> members, int majority) {}

    /**
     * @param up the primary can reach it
     * @param hasAgent its agent is running
     * @param downFor since the primary last heard from it; zero if it is up, or if that is not known
     */
    record DataMember(
            String host,
            boolean votes,
            boolean electable,
            boolean delayed,
            boolean primary,
            boolean up,
            boolean hasAgent,
            Duration downFor) {}

    enum Arming {
        ARMED,
        /** The primary still has the ballast, and nothing was written. */
        PRIMARY_LACKS_FILES,
        /** The tripwire or its document is gone, so it would stop nobody. */
        NOTHING_TO_ARM
    }

    Membership membership();

    /** Why the arm may not stop some member, by the configuration as it is now. It cannot stop those that {@code haveFiles}. */
    Optional<String> whyNotArm(Set<String> haveFiles);

    /** Inserts the witnesses, and then the tripwire, at majority. Repeating it writes nothing. */
    FileSwapPlan insertTripwire(BuiltFiles built);

    /** Fails if anything but the brake and the arm has written to one of the plan's collections since the tripwire was inserted. */
    void requireUnchanged(FileSwapPlan plan);

    /** Whether a restart now would cut a {@code $out} short. Throws {@link FilesNotTaken} if that has lasted too long. */
    boolean isTakingOutput();

    /** Whether the restore may go on without a member that is still at work. */
    boolean mayLeaveSlowMembers();

    /** The primary's. */
    OplogSize oplog();

    /** Writes {@link Tripwire#braking}, so that a member which replays the restore later can take a checkpoint before the arm. */
    void brake(FileSwapPlan plan);

    /** At majority. Repeating it writes nothing. */
    Arming arm(FileSwapPlan plan);

    /** Asks the primary to hand over to another member. */
    void stepDown();
}
