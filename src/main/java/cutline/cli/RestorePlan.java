package cutline.cli;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Rows;
import cutline.hardware.Limit;
import cutline.mongo.Cluster;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.oplog.Namespaces;
import cutline.restore.plan.Request;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Forecast.Action;
import cutline.restore.preview.Forecast.Line;
import cutline.restore.preview.HardwareBound;
import cutline.restore.preview.SideEffects;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Shows what a restore would do, and asks whether to go ahead.
 *
 * @param cluster the one that would be changed, as {@link #describe} has it
 * @param effects see {@link SideEffects}
 * @param stored the newest time that the cluster's own store can restore, if it has one that answers
 * @param repairs whether a failed restore has left a mixed state
 */
record RestorePlan(
        Request request,
        String cluster,
        Forecast forecast,
        Map<String, List<String>> effects,
        Optional<ClusterTime> stored,
        boolean repairs) {
    private static final Duration USUAL_LAG = Duration.ofSeconds(8);
    /** By more than the address that was typed, which a tunnel or a copied variable can make the same for two clusters. */
    static String describe(Cluster cluster) {
        String address = String.join(",", cluster.connector().hosts());
        String groups = cluster.isSharded()
                ? "shards " + Units.some(Lists.transform(cluster.shards(), Shard::seeds))
                : "replica set " + Fields.text(cluster.config().run(Server.ADMIN, Server.command("hello")), "setName");
        return address + " (" + groups
                + cluster.control()
                        .settings()
                        .value(Rows.ONLY)
                        .map(settings -> "; backed up to " + settings.store())
                        .orElse("; not backed up")
                + ")";
    }

    static String route(Forecast forecast) {
        return route(forecast.method(), forecast.reason());
    }

    static String route(Request.Method method, String reason) {
        return "Route: " + Json.label(method) + ", because " + reason + ".";
    }

    static Optional<String> hardware(Forecast forecast) {
        return Optional.ofNullable(forecast.hardware()).map(bound -> "Hardware: " + bound.describe() + ".");
    }

    String text() {
        Columns table = new Columns().row("NAME", "ACTION", "DOCUMENTS", "SIZE", "");
        for (Line line : forecast.lines()) {
            boolean sized = line.bytes() > 0;
            table.row(
                    line.name(),
                    Json.label(line.action()),
                    sized ? String.format(Locale.ROOT, "%,d", line.documents()) : null,
                    sized ? Units.bytes(line.bytes()) : null,
                    line.detail());
        }
        return "Restore " + request.scope() + " to " + request.time().describe()
                + (request.from() == null ? "" : ", from " + request.from()) + ".\n"
                + "Cluster to change: " + cluster + ".\n"
                + route(forecast) + "\n\n"
                + (forecast.lines().isEmpty() ? "" : table + "\n")
                + (forecast.untouched() == 0
                        ? ""
                        : "Unchanged: " + Units.count(forecast.untouched(), "collection") + ".\n")
                + effects.entrySet().stream()
                        .map(effect -> CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_CAMEL, effect.getKey()) + ": "
                                + String.join(", ", effect.getValue()) + ".\n")
                        .collect(Collectors.joining())
                + discarded() + wayBack()
                + restarts()
                + changeStreams()
                + "Disk: about " + Units.bytes(forecast.diskBytes())
                + " beside the data of each member of the fullest shard.\n"
                + "Time: about " + Units.span(forecast.duration()) + writeBlock() + ".\n"
                + hardware(forecast).map(line -> line + "\n").orElse("")
                + "Counts come from the store, which lacks the last few seconds. Large ones are estimates.\n";
    }

    private String discarded() {
        if (request.scope().as() != null) {
            return "";
        }
        return "Discarded: every write since that time to " + (request.ids().isEmpty() ? "" : "those documents of ")
                + request.scope() + (request.scope().except().isEmpty() ? "" : ", but for what is left alone") + ".\n";
    }

    /** Empty if the cluster's own store is keeping up. */
    private String wayBack() {
        if (request.scope().as() != null) {
            return "";
        }
        if (repairs) {
            return "No undo: no time since the failed restore can be restored.\n";
        }
        if (stored.isEmpty()) {
            return "No undo: this cluster has no store of its own that can give back what is discarded."
                    + " If it has been given one, the restore needs --no-undo to discard anything.\n";
        }
        return stored.get().instant().isAfter(Instant.now().minus(USUAL_LAG))
                ? ""
                : "Undo in doubt: this cluster's own store reaches only to "
                        + stored.get().describe()
                        + ". Unless it catches up, nothing can give back what was written since, and the restore needs --no-undo; see 'cutline status'.\n";
    }

    private String restarts() {
        return forecast.restarted().isEmpty()
                ? ""
                : "Restarts: " + Units.some(forecast.restarted())
                        + ", once each and before live data changes. While the"
                        + " cluster is in use they take turns, and each shard has one election. A member that is down or"
                        + " delayed must take its files later, or be synced afresh. What was set with"
                        + " setParameter, such as a stopped TTL monitor, is lost.\n";
    }

    private String changeStreams() {
        Set<Action> actions = forecast.lines().stream().map(Line::action).collect(Collectors.toSet());
        List<String> seen = new ArrayList<>();
        if (actions.contains(Action.REWIND) || !request.ids().isEmpty()) {
            seen.add("documents that are put back in place show as ordinary writes");
        }
        if (request.scope().as() == null
                && !Collections.disjoint(actions, Set.of(Action.LOAD, Action.WRITE, Action.DROP, Action.RENAME))) {
            seen.add("a stream on a collection that is loaded, written, renamed or dropped is invalidated");
        }
        if (actions.contains(Action.LOAD)) {
            seen.add("streams on a database or the cluster get an insert for each loaded document under a "
                    + Namespaces.STAGING_PREFIX + "* name, then a rename, and no event for what is discarded");
        }
        if (actions.contains(Action.WRITE)) {
            seen.add("documents that are written as files are in no oplog, so streams do not see them, and whatever"
                    + " mirrors the oplog must be seeded again");
        }
        return seen.isEmpty() ? "" : "Change streams: " + String.join("; ", seen) + ".\n";
    }

    /** MongoDB can block only the whole cluster. */
    private String writeBlock() {
        Duration blocked = forecast.blocked(request.scope());
        if (blocked != null) {
            return ", with user writes blocked for about " + Units.span(blocked) + " on the whole cluster"
                    + (request.scope().whole() ? "" : ", as clients are writing to " + request.scope())
                    + ". The block aborts running index builds";
        }
        return forecast.method() == Request.Method.REWIND
                ? "; if a client writes to " + request.scope()
                        + " meanwhile, writes are blocked on the whole cluster for the last round"
                : "; the rest of the cluster stays live"
                        + (request.ids().isEmpty() && request.scope().as() == null
                                ? ", unless clients keep creating a collection under a name that is being restored"
                                : "");
    }

    BsonDocument json() {
        Duration blocked = forecast.blocked(request.scope());
        HardwareBound hardware = forecast.hardware();
        Limit least = hardware == null ? null : hardware.least();
        BsonDocument others = new BsonDocument();
        effects.forEach((heading, names) -> others.putAll(Fields.of(heading, names)));
        return Json.object(
                "dryRun", true,
                "time", request.time(),
                "cluster", cluster,
                "method", Json.label(forecast.method()),
                "reason", forecast.reason(),
                "collections", Lists.transform(forecast.lines(), RestorePlan::json),
                "effects", others,
                "unchanged", forecast.untouched(),
                "restarts", forecast.restarted(),
                "diskBytes", forecast.diskBytes(),
                "seconds", forecast.duration().toSeconds(),
                "bound", forecast.bound(),
                "limitSeconds", least == null ? null : least.seconds(),
                "limit", least == null ? null : least.resource().label(),
                "blockedSeconds", blocked == null ? null : blocked.toSeconds());
    }

    /** Returns only if the answer is yes. A script that gives no answer is not left waiting. */
    void confirm(Output output) {
        Consent.require(output, text());
    }

    private static BsonDocument json(Line line) {
        return Json.object(
                "name", line.name(),
                "action", Json.label(line.action()),
                "documents", line.documents(),
                "bytes", line.bytes(),
                "detail", line.detail());
    }
}
