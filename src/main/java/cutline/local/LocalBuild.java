package cutline.local;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.filebuild.BuildProcess;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuildSettings;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.EarlyJvm;
import cutline.job.Job;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.work.Work;
import cutline.work.WorkKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/**
 * Sees one build through, as a member's agent does, and asks the private server for the keys that need one.
 *
 * @param onProcessorTime hears what the build has used so far, or zero once a crash has made that unknown
 */
record LocalBuild(
        ScratchFolder folder,
        PrivateServer server,
        BuildSettings settings,
        BuildSharing sharing,
        Clock clock,
        StepProgress progress,
        Consumer<Duration> onProcessorTime) {
    private static final Duration AWAIT = Duration.ofMillis(200);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int CRASHES_WITHOUT_PROGRESS = 3;

    BuiltFiles run(BuildRequest request, Path files) {
        Duration began = clock.uptime();
        BuildSettings among = settings.among(sharing.settingsFor(request).orElse(null));
        Work.enter(WorkKind.BUILDING);
        int crashes = 0;
        boolean isFirst = true;
        while (true) {
            BuildProcess build = folder.start(
                    () -> BuildProcess.start(
                            request, among, files, this::aggregate, sharing.directory(), new EarlyJvm()),
                    BuildProcess::close);
            try (build) {
                BuiltFiles built = await(build, isFirst ? onProcessorTime : _ -> {});
                sharing.finish(request, built, clock.since(began));
                return built;
            } catch (IllegalStateException crash) {
                server.requireAlive();
                isFirst = false;
                onProcessorTime.accept(Duration.ZERO);
                crashes = build.progress().saves() > 0 ? 1 : crashes + 1;
                if (crashes == CRASHES_WITHOUT_PROGRESS) {
                    throw new Failure("the build of the files keeps crashing: " + crash.getMessage(), crash);
                }
            }
            clock.sleep(PAUSE);
        }
    }

    private BuiltFiles await(BuildProcess build, Consumer<Duration> onUsed) {
        Duration storeAnswered = clock.uptime();
        while (true) {
            Optional<BuiltFiles> built = build.await(AWAIT);
            BuildProgress now = build.progress();
            Work.report(now.bytesDone(), now.bytesTotal());
            if (built.isPresent()) {
                return built.get();
            }
            build.handle().info().totalCpuDuration().ifPresent(onUsed);
            if (now.waitingFor() == null) {
                storeAnswered = clock.uptime();
                progress.update("building the files", now.bytesDone(), now.bytesTotal());
            } else if (clock.since(storeAnswered).compareTo(Job.LONGEST_STORE_OUTAGE) < 0) {
                progress.update("waiting for the store: " + now.waitingFor(), 0, 0);
            } else {
                throw new Failure("the store could not be read for " + Units.span(Job.LONGEST_STORE_OUTAGE) + ": "
                        + now.waitingFor());
            }
        }
    }

    private Optional<List<byte[]>> aggregate(BsonDocument command) {
        List<byte[]> answers = new ArrayList<>();
        try {
            server.hosts().leading().scan(Server.ADMIN, command, answers::add);
            return Optional.of(answers);
        } catch (Rejected _) {
            return Optional.empty();
        }
    }
}
