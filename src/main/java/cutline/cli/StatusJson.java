package cutline.cli;

import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.backup.BackupFinisher;
import cutline.cli.output.Json;
import cutline.control.AgentInfo;
import cutline.control.CopyReport;
import cutline.control.Drills;
import cutline.control.FailedAttempts;
import cutline.control.Holder;
import cutline.control.KeptLocks;
import cutline.control.Lease;
import cutline.control.Operation;
import cutline.control.RecoveryEstimate;
import cutline.monitor.Attention;
import cutline.monitor.AwaitedImport;
import cutline.monitor.Finding;
import cutline.monitor.GroupStatus;
import cutline.monitor.Objectives;
import cutline.monitor.Running;
import cutline.monitor.Status;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;

/** The JSON of {@code status} and {@code list}. Scripts and the status page rely on these names. */
final class StatusJson {
    private StatusJson() {}

    static BsonDocument of(Status status) {
        Attention attention = new Attention(status);
        // spotless:off
        return Json.object(
                "restorable", spans(status.stored().restorable()),
                "withdrawn", ListCommand.json(status.checks().withdrawn()),
                "importing", status.checks().importing() == null ? null : importing(status.checks().importing()),
                "checked", Json.object("store", status.checks().readThrough(), "cluster", status.checks().comparedAt()),
                "operation", status.running() == null ? null : operation(status.running(), status.at()),
                "standby", status.standby() == null ? null : StandbyReport.json(status.standby()),
                "recovery", recovery(status.objectives()),
                "locks", status.objectives().locks().runningAt(status.at()).stream().filter(KeptLocks.Lock::whole).map(StatusJson::lock).toList(),
                "drills", status.proofs().drills().stream().map(StatusJson::drill).toList(),
                "attention", attention.findings().stream().map(StatusJson::finding).toList(),
                "groups", status.groups().stream().map(group -> group(group, status, attention)).toList(),
                "backups", backups(status.stored()),
                "settings", SavedSettings.of(status).map(SavedSettings::json).orElse(null),
                "storedBytes", status.stored().error() == null ? status.stored().bytes() : null,
                "copies", status.copies().stream().map(copy -> copy(copy, status)).toList(),
                "deferredIndexes", status.deferredIndexes().stream().map(each -> Json.object(
                        "collection", each.name().toString(), "indexes", each.indexNames(), "error", each.error())).toList(),
                "encrypted", (status.settings() == null || status.stored().error() != null) ? null : status.stored().encrypted(),
                "at", status.at().truncatedTo(ChronoUnit.SECONDS));
        // spotless:on
    }

    private static BsonDocument importing(AwaitedImport awaited) {
        // spotless:off
        return Json.object(
                "after", awaited.after(),
                "groups", awaited.groups(),
                "percent", awaited.percent(),
                "secondsLeft", awaited.left() == null ? null : awaited.left().toSeconds());
        // spotless:on
    }

    private static BsonDocument drill(Drills.Latest latest) {
        Drills.Trial trial = latest.trial();
        Instant provedAt = latest.provedAt();
        // spotless:off
        return Json.object(
                "shard", trial.shard(),
                "time", trial.time(),
                "seconds", trial.took().toMillis() / 1000.0,
                "equal", trial.equal(),
                "restoreSeconds", trial.restoring().toMillis() / 1000.0,
                "bytes", trial.bytes(),
                "at", latest.at().truncatedTo(ChronoUnit.SECONDS),
                "provedAt", provedAt == null ? null : provedAt.truncatedTo(ChronoUnit.SECONDS));
        // spotless:on
    }

    static List<BsonDocument> spans(List<Span> spans) {
        return spans.stream()
                .map(span -> Json.object("from", span.from(), "to", span.to()))
                .toList();
    }

    static BsonDocument backup(Outcome outcome) {
        BsonDocument json = Outcomes.json(BackupFinisher.resultOf(outcome))
                .append("full", BsonBoolean.valueOf(outcome.full()))
                .append("ended", new BsonString(outcome.endedAt().toString()));
        outcome.label().ifPresent(label -> json.put("label", new BsonString(label)));
        outcome.heldUntil().ifPresent(until -> json.put("keptUntil", new BsonString(until.toString())));
        return json;
    }

    static BsonDocument backup(KeptBackup backup, KeptList list) {
        return backup(backup.outcome())
                .append("bytesStored", new BsonInt64(backup.storedBytes()))
                .append("keptUntil", new BsonString(list.expiryOf(backup).toString()));
    }

    static BsonDocument finding(Finding finding) {
        return Json.object("level", Json.label(finding.level()), "what", finding.what(), "fix", finding.fix());
    }

    private static List<BsonDocument> backups(Status.Stored stored) {
        Stream<BsonDocument> kept = stored.kept().written().stream().map(backup -> backup(backup, stored.kept()));
        Stream<BsonDocument> others = stored.backups().stream()
                .filter(backup -> stored.kept()
                        .backup(backup.id())
                        .filter(KeptBackup::isWritten)
                        .isEmpty())
                .map(StatusJson::backup);
        return Stream.concat(kept, others).toList();
    }

    private static BsonDocument lock(KeptLocks.Lock lock) {
        return Json.object("backup", lock.backup(), "until", lock.until());
    }

    private static BsonDocument recovery(Objectives objectives) {
        Optional<RecoveryEstimate> estimate = Optional.ofNullable(objectives.recovery());
        Duration objective = objectives.goals().recovery();
        // spotless:off
        return Json.object(
                "estimateSeconds", estimate.map(known -> known.duration().toSeconds()).orElse(null),
                "objectiveSeconds", objective == null ? null : objective.toSeconds(),
                "method", estimate.map(RecoveryEstimate::method).orElse(null),
                "bound", estimate.map(RecoveryEstimate::bound).orElse(null));
        // spotless:on
    }

    private static BsonDocument copy(CopyReport copy, Status status) {
        // spotless:off
        return Json.object(
                "store", copy.to(),
                "endpoint", copy.to().endpoint(),
                "through", copy.through(),
                "lagSeconds", copy.lag(status.at()).toSeconds());
        // spotless:on
    }

    private static BsonDocument operation(Running running, Instant now) {
        Operation operation = running.operation();
        // spotless:off
        return Json.object(
                "id", operation.id(),
                "kind", operation.kind().label(),
                "groups", running.parts().stream().map(StatusJson::part).toList(),
                "startedAt", operation.startedAt(),
                "startedBy", operation.startedBy(),
                "secondsLeft", running.timeLeft(now).map(Duration::toSeconds).orElse(null),
                "doing", running.doing(),
                "slowest", Optional.ofNullable(running.slowestMember()).map(ExplainJson::straggler).orElse(null));
        // spotless:on
    }

    private static BsonDocument agent(AgentInfo agent) {
        return Json.object(
                "host",
                agent.host(),
                "version",
                agent.version(),
                "cannotWork",
                agent.whyIdle().orElse(null));
    }

    private static BsonDocument failing(Lease lease) {
        FailedAttempts attempts = lease.failedAttempts();
        return Json.object("job", lease.job(), "attempts", attempts.count(), "cause", attempts.cause());
    }

    private static BsonDocument part(Running.Part part) {
        // spotless:off
        return Json.object(
                "name", part.group(),
                "holder", part.holder().host(),
                "token", part.holder().token(),
                "bytesDone", part.progress().bytesDone(),
                "bytesTotal", part.progress().bytesTotal(),
                "state", Json.label(part.state()),
                "doing", part.progress().note());
        // spotless:on
    }

    private static BsonDocument group(GroupStatus group, Status status, Attention attention) {
        Holder holder = group.logHolder();
        // spotless:off
        return Json.object(
                "name", group.name(),
                "level", Json.label(attention.levelOf(group)),
                "members", group.members(),
                "missingAgents", group.missingAgents(),
                "agents", group.agents().stream().map(StatusJson::agent).toList(),
                "failing", group.failing().stream().map(StatusJson::failing).toList(),
                "log", holder == null ? null : Json.object("holder", holder.host(), "token", holder.token()),
                "storedThrough", group.storedThrough().orElse(null),
                "lagSeconds", status.lagOf(group).map(Duration::toSeconds).orElse(null));
        // spotless:on
    }
}
