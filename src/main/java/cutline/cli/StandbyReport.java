package cutline.cli;

import cutline.base.Units;
import cutline.cli.output.Json;
import cutline.standby.StandbyStatus;
import java.time.Duration;
import org.bson.BsonDocument;

/** How {@code status} and {@code standby} show a standby. */
final class StandbyReport {
    private StandbyReport() {}

    static BsonDocument json(StandbyStatus standby) {
        // spotless:off
        return Json.object(
                "id", standby.state().operation(),
                "state", standby.state().phase().label(),
                "time", standby.time().orElse(null),
                "ready", standby.isReady(),
                "notReady", standby.whyNotReady(),
                "reason", standby.state().reason(),
                "from", standby.from(),
                "horizon", standby.horizon().orElse(null),
                "lagSeconds", standby.lag().map(Duration::toSeconds).orElse(null),
                "shards", standby.shards().stream().map(StandbyReport::json).toList());
        // spotless:on
    }

    private static BsonDocument json(StandbyStatus.Mirrored shard) {
        // spotless:off
        return Json.object(
                "name", shard.shard(),
                "source", shard.source(),
                "time", shard.stand().time(),
                "due", shard.stand().due(),
                "trouble", shard.trouble());
        // spotless:on
    }

    static String position(StandbyStatus standby) {
        return standby.state().phase().label()
                + standby.time()
                        .map(time -> ", at " + time.instant() + " (" + Units.span(standby.ageOf(time)) + " behind)")
                        .orElse("");
    }

    static String readiness(StandbyStatus standby) {
        return standby.isReady() ? "ready to be promoted" : "not ready: " + Units.some(standby.whyNotReady());
    }
}
