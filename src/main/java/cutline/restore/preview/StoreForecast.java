package cutline.restore.preview;

import cutline.control.Builders;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.restore.files.FilesReadiness;
import cutline.restore.files.StoreDemand;
import cutline.restore.files.StoreDemand.Download;
import cutline.restore.plan.DesiredState;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Tells whether the store, and not the members, will set the time of a restore by files. */
public record StoreForecast(DesiredState desired, LiveAgents agents, Machines machines) {
    /** What a build with the largest default heap has for its requests. */
    private static final long READING_BYTES = 1L << 30;

    /** With what to do about it. */
    public Optional<String> whyBound(Forecast forecast) {
        return whyBound(forecast.lines(), forecast.duration());
    }

    Optional<String> whyBound(List<Line> lines, Duration work) {
        List<Line> written =
                lines.stream().filter(line -> line.action() == Action.WRITE).toList();
        long bytes = written.stream().mapToLong(Line::bytes).sum();
        return written.stream()
                .max(Comparator.comparingLong(Line::bytes))
                .map(this::sampleOf)
                .flatMap(sample -> {
                    StoreDemand demand = demand(sample, bytes);
                    return demand.whyBound(work).map(why -> why + ". " + demand.advice() + adviceOnMemory(sample));
                });
    }

    private static String adviceOnMemory(List<RunRef> sample) {
        long times = RunReader.requestsFor(sample, READING_BYTES)
                / Math.max(1, RunReader.requestsFor(sample, 4 * READING_BYTES));
        return times < 2
                ? ""
                : ". With CUTLINE_MEMORY=16GB the agents would make " + times + " times fewer reads than with 4GB";
    }

    /** One shard's runs of that collection. Every shard's manifests would be too much for a plan to read. */
    private List<RunRef> sampleOf(Line line) {
        return desired.collections().stream()
                .filter(collection -> collection.name().visible().equals(line.name()))
                .flatMap(collection -> collection.source().parts().stream())
                .findFirst()
                .map(part -> desired.past().group(part).runsFor(KeyRange.of(part.uuid())))
                .orElse(List.of());
    }

    private StoreDemand demand(List<RunRef> sample, long rawBytes) {
        List<String> shards = desired.placement().targets();
        double scale = (double) rawBytes / shards.size() / (double) Math.max(1, RunRef.rawBytes(sample));
        long stored = Math.round(scale * (double) RunRef.storedBytes(sample));
        long reads = Math.round(scale * (double) RunReader.requestsFor(sample, READING_BYTES));
        return new StoreDemand(shards.stream()
                .map(shard -> Download.by(
                        Builders.of(
                                machines, FilesReadiness.onShard(agents, shard).all()),
                        stored,
                        reads))
                .toList());
    }
}
