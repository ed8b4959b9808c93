package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.OldWording;
import cutline.base.Units;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.job.Faults;
import cutline.job.Job;
import cutline.restore.files.MemberReport;
import cutline.restore.files.member.MemberDisk.RunningBuild;
import cutline.work.Work;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one restore's build going on a member, and starts it again from its saved progress when it is interrupted. */
final class MemberBuild implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberBuild.class);
    private static final Duration AWAIT = Duration.ofMillis(250);
    private static final Duration PAUSE_PER_INTERRUPTION = Duration.ofSeconds(1);
    private static final int LONGEST_PAUSES = 15;

    /** A build is given up once it has crashed for this long, and this often, without saving any work. */
    private static final Duration LONGEST_CRASHING = Duration.ofMinutes(2);

    private static final int LEAST_CRASHES = 3;

    private final String operation;
    private final MemberDisk disk;
    private final Clock clock;
    private @Nullable RunningBuild running;
    /** It serves its peers until they have all that they want, or it is closed. */
    private @Nullable RunningBuild served;

    private BuildProgress progress = BuildProgress.NONE;
    private @Nullable Duration began;
    private Duration builtFor = Duration.ZERO;
    private int interruptions;
    private Duration firstInterruptedAt = Duration.ZERO;
    private Duration interruptedFor = Duration.ZERO;
    private Duration notBefore = Duration.ZERO;
    private String interruptedBy = "";
    private @Nullable String storeFault;
    private Duration storeAwaySince = Duration.ZERO;

    /** It concerns this member alone, where any other failure of a build concerns its group. */
    static final class KeepsCrashing extends Failure {
        KeepsCrashing(String message) {
            super(message);
        }
    }

    MemberBuild(String operation, MemberDisk disk, Clock clock) {
        this.operation = operation;
        this.disk = disk;
        this.clock = clock;
    }

    boolean isRunning() {
        return running != null;
    }

    boolean isServingPeer() {
        return served != null && served.isServingPeer();
    }

    Duration builtFor() {
        return builtFor;
    }

    /** At its pace so far. Null before it has shown any progress. */
    @Nullable
    Duration timeLeft() {
        if (progress.equals(BuildProgress.NONE)) {
            return null;
        }
        double shareOfBytes = (double) progress.bytesDone() / Math.max(1, progress.bytesTotal());
        return MemberReport.Outlook.timeLeft(builtFor, shareOfBytes, shareOfBytes < 1 ? 0 : progress.mergedShare());
    }

    BuildProgress progress() {
        return progress;
    }

    boolean waitsForStore() {
        return storeFault != null;
    }

    /** For a build that no holder watches. */
    void giveUpLostStore(BooleanSupplier hasAnotherWay) {
        if (waitsForStore()
                && clock.since(storeAwaySince).compareTo(Job.LONGEST_STORE_OUTAGE) > 0
                && hasAnotherWay.getAsBoolean()) {
            String cause = storeFault;
            close();
            throw new Failure("the store could not be read for " + Units.span(Job.LONGEST_STORE_OUTAGE) + ": " + cause);
        }
    }

    boolean keepsCrashing() {
        return interruptions >= LEAST_CRASHES && interruptedFor.compareTo(LONGEST_CRASHING) >= 0;
    }

    void requireNoCrashLoop() {
        if (keepsCrashing()) {
            close();
            throw new KeepsCrashing(note());
        }
    }

    MemberReport.Fault fault() {
        if (waitsForStore()) {
            return MemberReport.Fault.STORE;
        }
        return interruptions == 0 ? MemberReport.Fault.NONE : MemberReport.Fault.CRASH;
    }

    /** Empty unless the build waits for the store, or has saved nothing since it crashed. */
    String note() {
        if (waitsForStore()) {
            return OldWording.WAITING_FOR_STORE + storeFault;
        }
        return interruptions == 0
                ? ""
                : OldWording.BUILD_CRASHED + Units.count(interruptions, "time") + ": " + interruptedBy;
    }

    /** Waits a moment for the build. True once it has finished. A {@link Failure} is final. */
    boolean advance(BuildRequest request) {
        if (clock.uptime().compareTo(notBefore) < 0) {
            return false;
        }
        try {
            if (running == null) {
                close();
                began = Objects.requireNonNullElse(began, clock.uptime());
                disk.createSideFolder();
                running = disk.build(operation, request);
            }
            boolean finished = running.await(AWAIT).isPresent();
            observe(running.progress());
            if (finished) {
                interruptions = 0;
                served = running;
                running = null;
                storeFault = null;
            }
            return finished;
        } catch (Failure | CancellationException e) {
            close();
            throw e;
        } catch (RuntimeException e) {
            close();
            interruptedBy = Faults.describe(e);
            LOG.warn("will build again: {}", interruptedBy);
            if (interruptions++ == 0) {
                firstInterruptedAt = clock.uptime();
            }
            interruptedFor = clock.since(firstInterruptedAt);
            notBefore =
                    clock.uptime().plus(PAUSE_PER_INTERRUPTION.multipliedBy(Math.min(interruptions, LONGEST_PAUSES)));
            return false;
        }
    }

    /** What went wrong with one store says nothing about the next. */
    void leaveStore() {
        close();
        interruptions = 0;
    }

    void rest() {
        notBefore = clock.uptime().plus(PAUSE_PER_INTERRUPTION.multipliedBy(LONGEST_PAUSES));
    }

    @Override
    public void close() {
        if (served != null) {
            served.close();
            served = null;
        }
        if (running != null) {
            running.close();
            running = null;
            storeFault = null;
        }
    }

    private void observe(BuildProgress now) {
        if (!waitsForStore()) {
            storeAwaySince = clock.uptime();
        }
        storeFault = now.waitingFor();
        if (began != null
                && (now.steps() != progress.steps() || now.inDocumentBytes().bytesTotal() != progress.bytesTotal())) {
            builtFor = clock.since(began);
        }
        if (now.saves() > 0) {
            interruptions = 0;
        }
        Work.report(now.bytesDone(), now.bytesTotal());
        progress = now.inDocumentBytes();
    }
}
