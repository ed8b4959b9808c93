package cutline.filebuild;

import com.github.luben.zstd.Zstd;
import cutline.base.Budget;
import cutline.base.DocumentValues;
import cutline.base.SystemClock;
import cutline.filebuild.BuildMessages.Answer;
import cutline.filebuild.BuildMessages.Cards;
import cutline.filebuild.BuildMessages.End;
import cutline.filebuild.BuildMessages.Limit;
import cutline.filebuild.BuildMessages.Report;
import cutline.filebuild.BuildMessages.Serving;
import cutline.filebuild.BuildMessages.Start;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.peers.TlsPeers;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import cutline.work.Meter;
import cutline.work.WorkKind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;

/** The process that {@link BuildProcess} starts. It dies as soon as its standard input closes, as when its agent dies. */
public final class BuildMain {
    private static final Duration REPORT_EVERY = Duration.ofMillis(200);

    private BuildMain() {}

    public static void main(String[] args) throws IOException {
        BuildMeter meter = new BuildMeter();
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> end(meter, thrown));
        DocumentValues.guardStandardError();
        prepareLibraries();
        BufferedReader agent = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        BuildStore stores = new BuildStore();
        Start start = awaitStart(agent, stores);
        Meter.measureProcess(WorkKind.BUILDING, BuildMain::tell);
        KeysThroughAgent keys = new KeysThroughAgent(BuildMain::tell);
        Optional<TlsPeers> peers =
                Optional.ofNullable(start.settings().peers()).map(settings -> new TlsPeers(settings, BuildMain::tell));
        Thread.ofPlatform().daemon().start(() -> obey(agent, meter, keys, peers));
        ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor();
        repeat(reporter, () -> tell(new Report(meter.progress(), null, "")));
        ObjectStore store = new PatientStore(stores.at(start.request().store()), meter, new SystemClock());
        FileBuild.Means means = FileBuild.Means.of(start.settings().compressor(), budget())
                .asking(keys)
                .reusing(stores.readAheadFor(start.request()));
        FileBuild build = new FileBuild(
                start.request(),
                store,
                Path.of(start.folder()),
                means,
                meter,
                peers.isPresent() ? peers.get() : Peers.NONE);
        build.run();
        tellIfServing(build);
        repeat(reporter, () -> tellIfServing(build));
        tell(new Report(meter.progress(), End.DONE, build.describe()));
        build.awaitPeers();
        Runtime.getRuntime().halt(0);
    }

    private static void repeat(ScheduledExecutorService reporter, Runnable report) {
        Future<?> _ = reporter.scheduleWithFixedDelay(report, 0, REPORT_EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void tellIfServing(FileBuild build) {
        if (build.isServingPeer()) {
            tell(new Serving());
        }
    }

    private static Start awaitStart(BufferedReader agent, BuildStore stores) throws IOException {
        String line = String.valueOf(agent.readLine());
        Optional<BuildNotice> notice = BuildMessages.fromLine(line, BuildNotice.class);
        notice.filter(BuildNotice::mayHavePeers)
                .ifPresent(_ -> Thread.ofPlatform().daemon().start(TlsPeers::prepare));
        notice.ifPresent(stores::readAhead);
        return BuildMessages.fromLine(notice.isPresent() ? String.valueOf(agent.readLine()) : line, Start.class)
                .orElseThrow();
    }

    private static Budget budget() {
        Budget all = Budget.ofProcess();
        return new Budget(all.memoryBytes() - BuildJvm.slackBytes(all.memoryBytes()), all.processors());
    }

    /** Side by side, since each takes a good part of a small build's time. Any that fails here fails again where it is needed. */
    private static void prepareLibraries() {
        // Logging complains if two threads start it at once.
        LoggerFactory.getILoggerFactory();
        Thread.Builder threads = Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {});
        threads.start(Stores::prepare);
        threads.start(() -> Zstd.decompress(Zstd.compress(new byte[1]), 1));
        threads.start(() -> Snappy.maxCompressedLength(1));
    }

    private static void obey(BufferedReader agent, BuildMeter meter, KeysThroughAgent keys, Optional<TlsPeers> peers) {
        try {
            agent.lines().forEach(line -> {
                BuildMessages.fromLine(line, Limit.class).ifPresent(limit -> meter.limitTo(limit.share()));
                BuildMessages.fromLine(line, Answer.class).ifPresent(keys::receive);
                BuildMessages.fromLine(line, Cards.class)
                        .ifPresent(told -> peers.ifPresent(own -> own.learn(told.cards())));
            });
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void tell(Record message) {
        System.out.println(BuildMessages.toLine(message));
    }

    /** What a JVM lacks may fail the report too, and its other threads would then keep it alive. */
    private static void end(BuildMeter meter, Throwable thrown) {
        try {
            tell(Report.of(meter.progress(), thrown));
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
