package cutline.tools.bench;

import java.time.Duration;
import java.util.List;

/**
 * One timed step.
 *
 * @param bytes of BSON in the cluster
 * @param toolCpu of the tool's agents, commands and store
 * @param peakRssBytes of the tool's largest agent so far, or 0 if it has none
 * @param problems empty if the step worked and its result is right
 */
public record Figure(
        String tool,
        Step step,
        long bytes,
        Duration wall,
        Duration toolCpu,
        Duration serverCpu,
        long peakRssBytes,
        List<String> problems) {
    public boolean isRight() {
        return problems.isEmpty();
    }

    public double seconds() {
        return wall.toNanos() / 1e9;
    }
}
