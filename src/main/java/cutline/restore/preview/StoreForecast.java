package cutline.restore.preview;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import cutline.control.LiveAgents;
import cutline.past.CollectionAt.Part;
import cutline.restore.files.FilesReadiness;
import cutline.restore.files.StoreDemand;
import cutline.restore.files.StoreDemand.Download;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Request;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Tells whether the store, and not the members, will set the time of a restore by files. */
public record StoreForecast(DesiredState desired, LiveAgents agents) {
    /** With what to do about it. */
    public Optional<String> whyBound(Forecast forecast) {
        if (forecast.method() != Request.Method.FILES) {
            return Optional.empty();
        }
        SetMultimap<String, Part> parts = HashMultimap.create();
        desired.collections().stream()
                .flatMap(collection -> collection.source().parts().stream())
                .forEach(part -> parts.put(desired.placement().targetOf(part.shard()), part));
        StoreDemand demand = new StoreDemand(
                parts.keySet().stream().map(shard -> download(shard, parts.get(shard))).toList());
        return demand.whyBound(forecast.duration()).map(why -> why + ". " + demand.advice());
    }

    private Download download(String shard, Set<Part> parts) {
        List<RunRef> runs = parts.stream()
                .flatMap(part -> desired.past().group(part.shard()).runsFor(KeyRange.of(part.uuid())).stream())
                .distinct()
                .toList();
        long bytes = RunRef.storedBytes(runs);
        long reads = Math.max(runs.size(), bytes / RunReader.USUAL_REQUEST_BYTES);
        return Download.by(FilesReadiness.onShard(agents, shard).all(), bytes, reads);
    }
}
