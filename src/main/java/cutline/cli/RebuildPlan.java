package cutline.cli;

import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.rebuild.LostShard;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** What a rebuild would do and give up, as text and as JSON. */
record RebuildPlan(LostShard lost, boolean freeOnly, List<String> excluded, Instant now) {
    String text() {
        String name = lost.name();
        List<String> lines = new ArrayList<>();
        lines.add("This declares " + name + " lost for good. Never start its old members again.");
        lines.add("Each transaction that it left prepared on other shards is committed if any shard has committed it,"
                + " and is otherwise aborted. Its migrations are ended.");
        if (freeOnly) {
            return String.join("\n", lines);
        }

        lines.add(name + " comes back on " + String.join(", ", lost.hosts()) + ", as it was at "
                + lost.end().read().describe() + ".");
        lines.add("Lost: what it wrote after that. That is about " + Units.span(untilLastSeen())
                + " by its agents' last sign of life, and at most " + Units.span(until(now))
                + " if they stopped first.");
        lines.add(
                "The other shards keep every write, so transactions of those seconds are torn. The result lists them.");
        if (!excluded.isEmpty()) {
            lines.add(
                    "Its part of " + Units.some(excluded) + " comes back empty, as that is excluded from the backups.");
        }
        return String.join("\n", lines);
    }

    BsonDocument json() {
        return Json.object(
                "shard", lost.name(),
                "hosts", lost.hosts(),
                "emptyHosts", lost.empty(),
                "time", lost.end().read(),
                "lostSeconds", untilLastSeen().toSeconds(),
                "lostSecondsAtMost", until(now).toSeconds(),
                "excluded", excluded);
    }

    private Duration untilLastSeen() {
        return until(lost.lastSeen());
    }

    /** A cluster time has only whole seconds, so this rounds up. */
    private Duration until(Instant time) {
        return Duration.ofSeconds(
                Math.max(0, time.getEpochSecond() - lost.end().read().seconds()) + 1);
    }
}
