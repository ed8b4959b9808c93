package cutline.rebuild.seed;

import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.explain.WorkRecorder;
import cutline.job.Faults;
import cutline.local.StepProgress;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.SeedReport;
import cutline.restore.files.member.BuildCompany;
import cutline.restore.files.member.MemberDisk;
import cutline.work.Strand;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's tries at its data folder in one rebuild, each on a thread of its own, and what it reports of them. */
final class SeedBuilds implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SeedBuilds.class);
    private static final int MOST_BUILDS = 3;

    private final SeedLoop.Setup setup;
    private final RebuildRows rows;
    private final String host;
    private final Clock clock;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private volatile SeedReport report;
    private WorkRecorder.@Nullable Part part;
    private @Nullable Future<?> running;
    private MemberDisk.@Nullable RunningCheck reading;
    private int begun;

    SeedBuilds(SeedLoop.Setup setup, RebuildRows rows, String host, Clock clock) {
        this.setup = setup;
        this.rows = rows;
        this.host = host;
        this.clock = clock;
        this.report = new SeedReport(host, SeedReport.Stage.WAITING, "waiting for the leader");
    }

    SeedReport report() {
        return report;
    }

    /** True once the folder is complete. A {@link Failure} is final. */
    boolean step(EmptyMember member, SeedFolder folder) {
        if (running != null && running.state() == Future.State.RUNNING) {
            return false;
        }
        if (folder.isReady()) {
            readAgain(folder);
            return true;
        }
        if (running != null) {
            Throwable cause = running.exceptionNow();
            running = null;
            LOG.warn("the build of its member's data folder has failed", cause);
            if (cause instanceof Refused refused) {
                throw refused;
            }
            if (begun == MOST_BUILDS) {
                throw new Failure(Faults.describe(cause), cause);
            }
        }
        seedFor(member).ifPresent(seed -> {
            begun++;
            Strand strand = strandIn(seed.group());
            running = thread.submit(() -> {
                try (Work.Scope _ = Work.on(strand)) {
                    Work.enter(WorkKind.PREPARING);
                    build(seed, folder);
                    Work.enter(WorkKind.WAITING);
                }
            });
        });
        return false;
    }

    /** The member is about to take its folder. */
    void handOver(EmptyMember member) {
        stopReading();
        try (Work.Scope _ = Work.on(strandIn(seedFor(member).orElseThrow().group()))) {
            Work.enter(WorkKind.RESTARTING);
        }
    }

    void fail(Failure failure) {
        SeedReport.Stage stage = failure instanceof Refused ? SeedReport.Stage.REFUSED : SeedReport.Stage.FAILED;
        report = new SeedReport(host, stage, String.valueOf(failure.getMessage()));
    }

    /** Returns once nothing more is written. */
    @Override
    public void close() {
        stopReading();
        thread.shutdownNow();
        thread.close();
        if (part != null) {
            part.end().run();
        }
    }

    private void readAgain(SeedFolder folder) {
        if (!folder.hasUnreadFiles()) {
            report = new SeedReport(host, SeedReport.Stage.READY, "ready");
            return;
        }
        if (reading == null) {
            reading = folder.readAgain(clock);
        }
        reading.await(Duration.ZERO);
        Optional<String> damage = reading.damage();
        if (damage.isPresent()) {
            folder.discard();
            throw new Failure("its disk has damaged a file (" + damage.get() + ")");
        }
        report = new SeedReport(host, SeedReport.Stage.COMPLETE, "reading its files again");
    }

    private void stopReading() {
        if (reading != null) {
            reading.close();
            reading = null;
        }
    }

    private Strand strandIn(Group group) {
        if (part == null) {
            part = setup.recorder().asMember(new WorkRecorder.Site(host, group, rows.control()), rows.operation());
        }
        return part.strand();
    }

    private void build(Seed seed, SeedFolder folder) {
        report = new SeedReport(host, SeedReport.Stage.BUILDING, "reading the catalog");
        AtomicReference<SeedReport.Stage> stage = new AtomicReference<>(SeedReport.Stage.BUILDING);
        StepProgress progress = (text, done, total) ->
                report = new SeedReport(host, Objects.requireNonNull(stage.get()), text, done, total);
        Runnable onBuilt = () -> {
            Work.enter(WorkKind.WAITING);
            stage.set(SeedReport.Stage.FINISHING);
            progress.update("finishing its files", 0, 0);
        };
        seed.build(folder, onBuilt, progress);
    }

    /** Empty until the leader has planned it. */
    private Optional<Seed> seedFor(EmptyMember member) {
        BuildCompany company = new BuildCompany(member.setup(), setup.shareAt(), setup.release(), rows.control());
        return rows.plan()
                .value()
                .<Seed>map(plan -> new ShardSeed(plan, rows, company, member, clock))
                .or(() -> rows.memberPlan()
                        .value()
                        .map(plan -> new MemberSeed(plan, rows, setup.member().connector(), member, clock)));
    }
}
