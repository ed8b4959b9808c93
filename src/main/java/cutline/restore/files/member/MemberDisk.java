package cutline.restore.files.member;

import cutline.base.ClusterTime;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.past.Name;
import cutline.restore.files.FileSwapPlan;
import cutline.wiredtiger.swap.OplogTail;
import cutline.wiredtiger.swap.StoredCollection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * A member's data folder, and the side folder within it that holds each restore's files. Whoever empties the one empties the
 * other, at any moment. Whatever is written is durable when the call returns.
 */
public interface MemberDisk {
    /** The folder while {@code mongod.lock} is held, so that no server runs on it. */
    interface Locked extends AutoCloseable {
        /**
         * Finishes a swap, or a setting aside, if the barrier is up.
         *
         * @throws cutline.wiredtiger.swap.UnfinishableChange if its files have been removed
         */
        void finishBegun();

        /** This and the other readings throw {@link cutline.base.Refused} if the folder has no data that we can read. */
        ClusterTime checkpointTime();

        /** Whether a swap has ended and no server has run since, so that the readings are from before it. */
        boolean hasUnstartedSwap();

        boolean hasBallast(String operation);

        Optional<StoredCollection> collection(Name name);

        /**
         * Atomic, behind the barrier. Doubtful files are read first, as are fresh ones after a crash. Other fresh ones are left {@linkplain #hasUncheckedFiles unchecked}.
         *
         * @throws cutline.base.Refused having changed nothing, if a table's format differs or a file is found damaged
         */
        void swap(FileSwapPlan plan, BuiltFiles built, OplogTail tail);

        /** A swap of no files, with {@link OplogTail#FETCH_AGAIN}. It needs that restore's part of the side folder. */
        void cutOplog(String operation, ClusterTime after);

        /** The id of the replica set whose data this is. */
        Optional<String> groupId();

        /** Moves the member's files into a subfolder, so that its next start is an initial sync. Also in mid-swap. */
        void setAside();

        @Override
        void close();
    }

    /** A running build. Closing it keeps its progress. */
    interface RunningBuild extends AutoCloseable {
        BuildProgress progress();

        /** Empty while it is at work. A {@link cutline.base.Failure} is final; after any other exception, start another. */
        Optional<BuiltFiles> await(Duration timeout);

        /** Whether it has finished, and a peer in reach still lacks some of what it offers. */
        default boolean isServingPeer() {
            return false;
        }

        @Override
        void close();
    }

    /** What is known of a finished build's blocks. */
    enum Freshness {
        /** They have waited long, or something has touched their files. */
        DOUBTFUL,
        /** The build has just read each back from the disk. */
        FRESH,
        /** They have just been read a second time. */
        CHECKED
    }

    /** A reading of the built files, for damage since they were built. */
    interface RunningCheck extends AutoCloseable {
        /** Grows for as long as it advances. */
        long progress();

        /** True once it has ended. After an exception, start another. */
        boolean await(Duration timeout);

        /** What it has found so far. */
        Optional<String> damage();

        @Override
        void close();
    }

    /** How often the member has been asked to stop for one restore, and by how many runs of its agent. */
    record Stops(int count, int agents) {
        public static final Stops NONE = new Stops(0, 0);
    }

    /** Tells apart the runs of {@code mongod}: the one that is running, or that crashed. Empty after a clean shutdown. */
    Optional<String> run();

    /** Changes whenever the server writes to its files. */
    long lastWrite();

    /** Whether a swap has begun and not ended, so that the server refuses to start. */
    boolean isBarred();

    /** Empty if a server still has the folder after {@code timeout}. */
    Optional<Locked> lock(Duration timeout);

    boolean hasSideFolder();

    /** Never under the lock: a step that finds the side folder gone then knows that the data folder was emptied. */
    void createSideFolder();

    /** The restores that have anything in the side folder, oldest first. */
    List<String> restores();

    /** Starts a {@link FormatCheck} of the running server. The result is why it cannot take our files. */
    Future<Optional<String>> checkFormat();

    /** Asks the running server for a checkpoint. The result is the time of the newest that the folder then has. */
    Future<ClusterTime> takeCheckpoint();

    RunningBuild build(String operation, BuildRequest request);

    boolean hasBuilt(String operation);

    Optional<BuiltFiles> built(String operation);

    Freshness freshness(String operation);

    /** It ends at the first damage. If it finds none, the files are {@link Freshness#CHECKED}. */
    RunningCheck checkBuilt(String operation);

    /** Whether the server has been given files that have yet to pass {@link #checkSwapped}. */
    boolean hasUncheckedFiles();

    /** It does not end while the server's files have the damage that it has found. */
    RunningCheck checkSwapped();

    /** Saves the plan with the built files, which may have to outlive the restore's rows. */
    void keep(FileSwapPlan plan);

    Optional<FileSwapPlan> plan(String operation);

    /** Keeps the plan, as the proof that this member's own build agreed with its group's. */
    void discardBuild(String operation);

    void discard(String operation);

    /** Takes the build away from its restore, for the next {@link #build} to go on from. See {@link KeptBuild}. */
    void keepForNextTry(String operation);

    /** Removes the side folder if it holds nothing. */
    void tidy();

    /** The {@link #run} that the agent has asked to stop, until the member is back. */
    Optional<String> stoppedRun();

    void noteStop(String run);

    void forgetStop();

    Stops stops(String operation);

    /** It goes with the rest of that restore's part of the side folder. */
    void noteStops(String operation, Stops stops);

    /** The time that the member must have applied before it serves again; see {@link OutOfService}. */
    Optional<ClusterTime> withdrawnUntil();

    void noteWithdrawal(ClusterTime until);

    void forgetWithdrawal();

    /** Whether an initial sync would fit beside the member's present files. */
    boolean hasRoomForCopy();

    /** Deletes the files that were set aside, if there are any. */
    void discardAside();
}
