package cutline.restore.files;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The work that {@link GroupFiles} has done on a group, in its order. Each step is safe to repeat, and harmless or noticed
 * if a replaced holder takes it late.
 */
public interface GroupSteps {
    /** See {@link FilesProgress#searchedTo} and {@link FilesProgress#marks}. */
    record Filled(ClusterTime intactAt, long marks) {}

    /** Sets the members building, if the group has anything to write. */
    void requestBuilds();

    boolean hasBuilds();

    /** Gives staging the indexes that are being written. */
    void defineIndexes();

    /** Loads the collections that no group writes. */
    void loadPlanned();

    /**
     * Waits for the first member's build, and leaves staging with only the indexes that it holds. Returns {@link
     * FilesProgress#unwritten}, or throws {@link FilesNotTaken}.
     */
    List<UUID> awaitBuilt();

    /** Throws {@link FilesNotTaken} if a restart would make a member forget something that matters. */
    void requireHarmlessRestarts();

    /**
     * Has the members take their files, and arms. Returns a time after the arm, up to which nothing else has touched what
     * they took, or throws {@link FilesNotTaken}.
     */
    ClusterTime adopt(FilesProgress progress, Consumer<ClusterTime> onSearched);

    /** At majority. */
    void dropTripwire();

    /** Has every member drop the plan's staging collections and create them again. No earlier call can take effect after it. */
    void emptyStaging(FileSwapPlan plan);

    /** Loads what was not taken as files, and has the server build the indexes that were not written. */
    Filled finish(FilesProgress progress, Consumer<ClusterTime> onSearched);
}
