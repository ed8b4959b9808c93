package cutline.tools.bench;

import cutline.cli.output.Json;
import cutline.tools.bench.RestoreTimeline.Reached;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * The figures of one checked restore by files.
 *
 * @param coreSeconds of one member's agent and its build, on average
 * @param members the steps of each
 */
record RestoreTiming(
        Path checkout,
        long bytes,
        double seconds,
        double beforeBuildSeconds,
        double afterBuildSeconds,
        double coreSeconds,
        List<List<Reached>> members) {
    BsonDocument toJson() {
        List<List<BsonDocument>> timeline = members.stream()
                .map(steps -> steps.stream()
                        .map(each -> Json.object("step", each.step(), "seconds", each.seconds()))
                        .toList())
                .toList();
        // spotless:off
        return Json.object(
                "checkout", checkout.toString(),
                "bytes", bytes,
                "seconds", seconds,
                "beforeBuildSeconds", beforeBuildSeconds,
                "afterBuildSeconds", afterBuildSeconds,
                "coreSeconds", coreSeconds,
                "timeline", timeline);
        // spotless:on
    }

    String summary() {
        double building = seconds - beforeBuildSeconds - afterBuildSeconds;
        return "%s: %.1f GB in %.1f s: %.1f before the build, %.1f in it (%.0f MB/s), %.1f after; %.1f core-s/GB"
                .formatted(
                        checkout.getFileName(),
                        bytes / 1e9,
                        seconds,
                        beforeBuildSeconds,
                        building,
                        bytes / 1e6 / building,
                        afterBuildSeconds,
                        coreSeconds * 1e9 / bytes);
    }

    /** A line for each member. */
    String timeline() {
        return members.stream()
                .map(steps -> steps.stream()
                        .map(each -> "%s %.1f".formatted(each.step(), each.seconds()))
                        .collect(Collectors.joining(", ", "  ", "")))
                .collect(Collectors.joining("\n"));
    }
}
