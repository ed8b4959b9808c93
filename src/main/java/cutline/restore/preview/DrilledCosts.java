package cutline.restore.preview;

import cutline.control.Drills;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * What building each shard's files took in its last drill. That depends on the documents, indexes and log, and unlike a
 * drill's duration it holds on other machines too. See journal/drill.md.
 */
public record DrilledCosts(Map<String, Double> coreSecondsPerByte) {
    static final DrilledCosts NONE = new DrilledCosts(Map.of());

    /** In a smaller build, the compiler's work at the start counts for too much. */
    static final long LEAST_BYTES = 20_000_000_000L;

    static DrilledCosts of(List<Drills.Trial> trials) {
        Map<String, Double> costs = new HashMap<>();
        for (Drills.Trial trial : trials) {
            Drills.Build build = trial.build();
            if (trial.equal() && build != null && build.bytes() >= LEAST_BYTES) {
                costs.put(trial.shard(), build.usualCoreSeconds() / (double) build.bytes());
            }
        }
        return new DrilledCosts(costs);
    }

    /** A shard that has had no drill is taken to be like those that have. Empty if none has. */
    OptionalDouble coreSeconds(String shard, long bytes) {
        Double own = coreSecondsPerByte.get(shard);
        return own != null
                ? OptionalDouble.of(own * (double) bytes)
                : coreSecondsPerByte.values().stream()
                        .mapToDouble(cost -> cost * (double) bytes)
                        .average();
    }
}
