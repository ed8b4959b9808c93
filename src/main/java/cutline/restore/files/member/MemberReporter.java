package cutline.restore.files.member;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.filebuild.BuildProgress;
import cutline.job.Job;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Delay;
import cutline.restore.files.MemberReport.Fault;
import cutline.restore.files.MemberReport.Outlook;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's {@link MemberReport}. The holder waits for as long as that shows progress, so it counts only what
 * brings the member nearer to its files, and nothing that can go on for ever.
 */
final class MemberReporter {
    private static final Logger LOG = LoggerFactory.getLogger(MemberReporter.class);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(2);

    /** A member that has stood still for less than this is only between two steps. */
    private static final Duration WORTH_A_NOTE = Duration.ofSeconds(10);

    /** A server that is alive, and does not answer, is stopping or recovering, but not for longer than this. */
    private static final Duration LONGEST_RECOVERY = Duration.ofMinutes(30);

    /** One that has been started more often than this without serving is crashing. */
    private static final int MOST_RUNS = 3;

    private final String host;
    private final FilesRows rows;
    private final MemberDisk disk;
    private final Clock clock;
    private Stage stage = Stage.BUILDING;
    private String note = "";
    private Fault fault = Fault.NONE;
    private long round;
    private boolean ended;
    private Duration stageBegan;
    private BuildProgress built = BuildProgress.NONE;
    private Outlook outlook = Outlook.UNKNOWN;
    private long checked;
    private long restartSteps;
    private long steps;
    private Duration movedAt;
    private Duration excusedFor = Duration.ZERO;
    private boolean waitsForHolder;
    private boolean isBuilding;
    private boolean storeWasAway;
    private String memberNote = "";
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
        this.movedAt = clock.uptime();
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
            if (next.compareTo(Stage.READY) >= 0) {
                moved();
            }
        }
        stage = next;
        note = nextNote;
        fault = Fault.NONE;
    }

    void verified(long inRound) {
        enter(Stage.VERIFIED, "");
        round = inRound;
    }

    /** Until the next look at the member, its clock stands still. */
    void waitForHolder() {
        waitsForHolder = true;
    }

    /** Until the next look at the member, what holds it up is known, and may rightly take this long. */
    void excuse(Duration mayLast) {
        excusedFor = Comparators.max(excusedFor, mayLast);
    }

    void end(Stage last, String why) {
        enter(last, why);
        ended = true;
    }

    void observe(BuildProgress progress) {
        isBuilding = true;
        if (!progress.equals(built)) {
            built = progress;
            moved();
        }
    }

    /** After {@link #enter}, as it belongs to that note. */
    void observe(Fault ofBuild) {
        fault = ofBuild;
        boolean isAway = ofBuild == Fault.STORE;
        if (isAway) {
            excuse(Job.LONGEST_STORE_OUTAGE);
        } else if (storeWasAway) {
            moved(); // The excuse ends before the build's next step shows.
        }
        storeWasAway = isAway;
    }

    void observe(Outlook latest) {
        outlook = latest;
    }

    void observeFilesCheck(long progress) {
        if (progress != checked) {
            checked = progress;
            moved();
        }
    }

    /** Begins each step. */
    void observe(Optional<Condition> member, @Nullable FileSwapPlan plan) {
        if (waitsForHolder || stage == Stage.VERIFIED) {
            movedAt = clock.uptime();
        }
        waitsForHolder = false;
        isBuilding = false;
        excusedFor = Duration.ZERO;
        if (member.filter(now -> now.serving() || now.syncing()).isPresent()) {
            lastAtWork = clock.uptime();
        }
        if (plan == null && member.filter(Condition::serving).isPresent()) {
            runs = 0;
        }
        // One that answers without serving may have fallen off the oplog, and still writes a file every minute.
        if (member.isEmpty() || member.get().syncing()) {
            observeFiles();
        } else if (plan != null
                && plan.tripwireAt().isAfter(applied)
                && member.get().applied().isAfter(applied)) {
            // One in maintenance goes on past the tripwire for ever, and the first look shows no movement.
            if (applied.isAfter(ClusterTime.MIN)) {
                moved();
            }
            applied = member.get().applied();
        }
        memberNote = member.map(now -> whyNotReady(now, plan))
                .orElse(
                        runs > MOST_RUNS
                                ? "mongod keeps exiting; see its log"
                                : "mongod does not answer; see what should restart it");
    }

    void observe(MemberRestart restart) {
        if (restart.steps() != restartSteps && runs <= MOST_RUNS) {
            moved();
        }
        restartSteps = restart.steps();
        restart.slowServer().filter(_ -> runs <= MOST_RUNS).ifPresent(what -> {
            memberNote = what;
            excuse(LONGEST_RECOVERY);
        });
    }

    void sendIfDue() {
        Duration lasted = clock.since(movedAt);
        boolean timed = !waitsForHolder && stage != Stage.VERIFIED;
        String why = note.isEmpty() && timed && lasted.compareTo(WORTH_A_NOTE) >= 0 ? memberNote : note;
        Work.enter(timed ? stage.work(isBuilding) : WorkKind.WAITING);
        // The passing of time alone is no news.
        MemberReport report = report(why, timed ? new Delay(Duration.ZERO, excusedFor) : null);
        boolean urgent = sent == null || sent.stage() != stage || sent.round() != round;
        if (urgent || (!report.equals(sent) && clock.since(sentAt).compareTo(PROGRESS_EVERY) >= 0)) {
            // If this fails, the row may hold either.
            sent = null;
            rows.report(report(why, timed ? new Delay(lasted, excusedFor) : null));
            sent = report;
            sentAt = clock.uptime();
        }
    }

    private MemberReport report(String why, @Nullable Delay delay) {
        return new MemberReport(
                host, stage, built.bytesDone(), built.bytesTotal(), steps, round, why, delay, outlook, fault);
    }

    private String whyNotReady(Condition member, @Nullable FileSwapPlan plan) {
        if (!member.serving()) {
            return member.syncing() ? "it is in an initial sync" : "it is recovering, or in replSetMaintenance";
        }
        if (plan == null) {
            return stage == Stage.CHECKING
                    ? "the check of its files has not ended; it is busy, or under fsyncLock"
                    : "";
        }
        return member.hasCommitted(plan.tripwireAt()) ? "" : "it does not replicate; is it under fsyncLock?";
    }

    private void moved() {
        steps++;
        movedAt = clock.uptime();
    }

    private void observeFiles() {
        Optional<String> now = disk.run();
        if (now.isPresent() && !now.equals(run)) {
            run = now;
            runs++;
        }
        long written = disk.lastWrite();
        if (written != lastWrite && runs <= MOST_RUNS && clock.since(lastAtWork).compareTo(LONGEST_RECOVERY) < 0) {
            moved();
        }
        lastWrite = written;
    }
}
