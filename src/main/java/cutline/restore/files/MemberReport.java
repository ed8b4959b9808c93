package cutline.restore.files;

import cutline.base.OldWording;
import cutline.work.WorkKind;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far one member has come. Only its own agent writes it. The stage can go back, as when the member is synced afresh.
 *
 * @param steps changes whenever the member gets nearer to {@link Stage#VERIFIED}: it builds, replicates towards the
 *     tripwire, stops, swaps or starts
 * @param round for {@link Stage#VERIFIED}, the {@link RestartPermit#round} that was read before the check began
 * @param note what it waits for or why it has failed, for the operator; else empty
 * @param delay null while it has nothing to do but wait for the holder
 */
public record MemberReport(
        String host,
        Stage stage,
        long bytesDone,
        long bytesTotal,
        long steps,
        long round,
        String note,
        @Nullable Delay delay,
        Outlook outlook,
        @Nullable Fault fault) {

    /** Why its build stands still. */
    public enum Fault {
        NONE,
        STORE,
        CRASH;

        private static Fault inOldWording(String note) {
            if (note.startsWith(OldWording.WAITING_FOR_STORE)) {
                return STORE;
            }
            return note.startsWith(OldWording.BUILD_CRASHED) ? CRASH : NONE;
        }
    }

    /** An earlier release writes no fault. */
    public MemberReport {
        fault = fault == null ? Fault.inOldWording(note) : fault;
    }

    public MemberReport(
            String host, Stage stage, long bytesDone, long bytesTotal, long steps, long round, String note) {
        this(host, stage, bytesDone, bytesTotal, steps, round, note, null);
    }

    public MemberReport(
            String host,
            Stage stage,
            long bytesDone,
            long bytesTotal,
            long steps,
            long round,
            String note,
            @Nullable Delay delay) {
        this(host, stage, bytesDone, bytesTotal, steps, round, note, delay, Outlook.UNKNOWN, Fault.NONE);
    }

    boolean hasFault() {
        return fault != Fault.NONE;
    }

    boolean waitsForStore() {
        return fault == Fault.STORE;
    }

    /**
     * How the member would fare if the restore went on without it.
     *
     * @param builtFor how long its build has taken so far
     * @param buildLeft an estimate; null before the build has shown any progress
     * @param hasCheckpoint at or after the tripwire, so that it can take its files even after the arm has stopped it
     */
    public record Outlook(Duration builtFor, @Nullable Duration buildLeft, boolean hasCheckpoint) {
        public static final Outlook UNKNOWN = new Outlook(Duration.ZERO, null, false);

        /** A build that has shown less than this share is taken to be that far, as its first bytes come late. */
        private static final double LEAST_SHARE = 0.01;

        /** The rest stands for the merges and the second reading, which add no bytes. */
        private static final double MOST_SHARE = 0.9;

        /** Of a build that has done {@code shareOfBytes} in {@code builtFor}, at that pace. */
        public static Duration timeLeft(Duration builtFor, double shareOfBytes) {
            return timeLeft(builtFor, shareOfBytes, 0);
        }

        /** The same for one that may have merged some of its entries since its last byte. */
        public static Duration timeLeft(Duration builtFor, double shareOfBytes, double mergedShare) {
            double share = Math.clamp(shareOfBytes, LEAST_SHARE, MOST_SHARE) + (1 - MOST_SHARE) * mergedShare;
            return Duration.ofSeconds((long) Math.ceil(builtFor.toMillis() / 1000.0 * (1 - share) / share));
        }
    }

    /**
     * The member's one clock. Its own agent keeps it, so that no later step and no later holder starts it again.
     *
     * @param lasted since it last got any nearer, when the report was written
     * @param mayLast how long the cause in the note may rightly take; zero if no cause is known
     */
    public record Delay(Duration lasted, Duration mayLast) {
        static final Delay NONE = new Delay(Duration.ZERO, Duration.ZERO);
    }

    public enum Stage {
        /** It is building, and does not yet know whether its server's files are as we write them. */
        CHECKING,
        BUILDING,
        /** It has files with the group's digest. It waits for the tripwire to be committed on its member, or reads them again. */
        BUILT,
        /** It would stop at once if it were allowed to. */
        READY,
        /** From just before {@code shutdown} until the member is a secondary or primary again, and has been checked. */
        RESTARTING,
        /** The member is a secondary or primary with no ballast, and its counts, sizes and multikey flags are the build's. */
        VERIFIED,
        /** This member cannot adopt, and holds no built files. The others may go on without it. */
        UNABLE,
        /** The same, because its server's files are not as we write them. If there is still time, all is loaded instead. */
        UNSUITED,
        /** The group must be loaded: the build has failed, or files that the member has taken are wrong. */
        FAILED,
        /** The restore must fail, because the target cannot hold what the backup has. */
        REFUSED;

        /** A member whose server is down also reports that it is building. */
        public WorkKind work(boolean hasBuildRunning) {
            return switch (this) {
                case CHECKING, BUILDING -> hasBuildRunning ? WorkKind.BUILDING : WorkKind.CATCHING_UP;
                case BUILT, READY -> WorkKind.CATCHING_UP;
                case RESTARTING -> WorkKind.RESTARTING;
                default -> WorkKind.WAITING;
            };
        }
    }
}
