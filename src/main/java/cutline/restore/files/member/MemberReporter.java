package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.filebuild.BuildProgress;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.member.MemberServer.Condition;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's {@link MemberReport}. The holder waits for as long as that changes, so it counts only what brings the
 * member nearer to its files, and nothing that can go on for ever.
 */
final class MemberReporter {
    private static final Logger LOG = LoggerFactory.getLogger(MemberReporter.class);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(2);

    /** A server that writes, and does not answer, is stopping or recovering, but not for longer than this. */
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(30);

    /** One that has been started more often than this without serving is crashing. */
    private static final int MOST_RUNS = 3;

    private final String host;
    private final FilesRows rows;
    private final MemberDisk disk;
    private final Clock clock;
    private Stage stage = Stage.BUILDING;
    private String note = "";
    private long round;
    private boolean ended;
    private Duration stageBegan;
    private BuildProgress built = BuildProgress.NONE;
    private long checked;
    private long steps;
    private ClusterTime applied = ClusterTime.MIN;
    private long lastWrite;
    private Duration lastAtWork;
    private Optional<String> run = Optional.empty();
    private int runs;
    private @Nullable MemberReport sent;
    private Duration sentAt = Duration.ZERO;

    MemberReporter(String host, FilesRows rows, MemberDisk disk, Clock clock) {
        this.host = host;
        this.rows = rows;
        this.disk = disk;
        this.clock = clock;
        this.stageBegan = clock.uptime();
        this.lastAtWork = clock.uptime();
    }

    String host() {
        return host;
    }

    boolean isIn(Stage other) {
        return stage == other;
    }

    boolean isVerifiedIn(long otherRound) {
        return stage == Stage.VERIFIED && round == otherRound;
    }

    boolean isFinal() {
        return ended;
    }

    Duration timeInStage() {
        return clock.since(stageBegan);
    }

    void enter(Stage next, String nextNote) {
        if (next != stage) {
            LOG.info("its member's files: {} {}", next, nextNote);
            stageBegan = clock.uptime();
        }
        stage = next;
        note = nextNote;
    }

    void verified(long inRound) {
        enter(Stage.VERIFIED, "");
        round = inRound;
    }

    void end(Stage last, String why) {
        enter(last, why);
        ended = true;
    }

    void observe(BuildProgress progress) {
        if (!progress.equals(built)) {
            built = progress;
            steps++;
        }
    }

    void observeFilesCheck(long progress) {
        if (progress != checked) {
            checked = progress;
            steps++;
        }
    }

    void observe(Optional<Condition> member, @Nullable FileSwapPlan plan) {
        if (member.filter(now -> now.serving() || now.syncing()).isPresent()) {
            lastAtWork = clock.uptime();
        }
        if (plan == null) {
            return;
        }
        // One that answers without serving may have fallen off the oplog, and still writes a file every minute.
        if (member.isEmpty() || member.get().syncing()) {
            observeFiles();
        } else if (!member.get().servesAt(plan.tripwireAt())
                && member.get().applied().isAfter(applied)) {
            applied = member.get().applied();
            steps++;
        }
    }

    void sendIfDue() {
        MemberReport report = new MemberReport(host, stage, built.bytesDone(), built.bytesTotal(), steps, round, note);
        boolean urgent = sent == null || sent.stage() != stage || sent.round() != round;
        if (urgent || (!report.equals(sent) && clock.since(sentAt).compareTo(PROGRESS_EVERY) >= 0)) {
            // If this fails, the row may hold either.
            sent = null;
            rows.report(report);
            sent = report;
            sentAt = clock.uptime();
        }
    }

    private void observeFiles() {
        Optional<String> now = disk.run();
        if (now.isPresent() && !now.equals(run)) {
            run = now;
            runs++;
        }
        long written = disk.lastWrite();
        if (written != lastWrite && runs <= MOST_RUNS && clock.since(lastAtWork).compareTo(LONGEST_RECOVERY) < 0) {
            steps++;
        }
        lastWrite = written;
    }
}
