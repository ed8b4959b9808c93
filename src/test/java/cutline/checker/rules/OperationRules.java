package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.Contest;
import cutline.checker.record.History;
import cutline.checker.record.Intrusion;
import cutline.checker.record.LastingFault;
import cutline.checker.record.Loss;
import cutline.checker.record.MajorityLoss;
import cutline.checker.record.Operation;
import cutline.checker.record.Outage;
import cutline.checker.record.Stall;
import cutline.checker.record.StandbyAnswer;
import cutline.checker.record.StandbyPause;
import cutline.checker.record.Times;
import cutline.checker.record.Unpromoted;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** The lock, outcomes, completion and exit statuses, from the commands' answers alone. */
record OperationRules(History history, Verdict verdict, boolean majorityMayFail) {
    private static final Duration LOSS_NOTICED_WITHIN = Duration.ofSeconds(75);
    private static final Pattern BROKEN_LOG = Pattern.compile("no unbroken log|as when a bucket is put back");
    private static final Set<String> ABOUT_AN_OPERATION =
            Set.of("backup", "restore", "undo", "rebuild", "wait", "cancel");
    private static final Map<String, Integer> STATUS_BY_STATE =
            Map.of("running", 0, "done", 0, "failed", Command.FAILED, "refused", Command.REFUSED);

    void check() {
        history.all(Contest.class).forEach(this::checkContest);
        history.all(Operation.class).stream().filter(Operation::began).forEach(this::checkCompleted);
        history.all(Stall.class).forEach(stall -> verdict.require(Promise.COMPLETES, false, stall::what));
        history.all(MajorityLoss.class).forEach(this::checkLoss);
        history.all(Command.class).forEach(this::checkInterface);
        checkHourlyBackupsReadNothing();
        checkAgentsCopyNothingUnasked();
        checkOutcomesStand();
        checkTokensRise();
        checkStandby();
        new NameRules(history, verdict).check();
    }

    private void checkStandby() {
        history.atStandby(Stall.class).forEach(stall -> verdict.require(Promise.COMPLETES, false, stall::what));
        history.atStandby(Command.class).forEach(this::checkInterface);
        history.all(StandbyAnswer.class)
                .forEach(answer -> verdict.require(Promise.INTERFACE, answer.given(), answer::toString));
        history.all(StandbyPause.class)
                .forEach(pause -> verdict.require(Promise.COMPLETES, hasCause(pause), pause::toString));
        history.all(Unpromoted.class).forEach(this::checkUnpromoted);
    }

    /** A standby may pause only because its time has left the window, or the checker has put the source back. */
    private boolean hasCause(StandbyPause pause) {
        return BROKEN_LOG.matcher(Command.text(pause.status(), "reason")).find()
                && Command.rows(pause.status(), "shards").stream()
                        .filter(shard -> shard.isString("trouble") && shard.isString("time"))
                        .map(shard -> Times.parse(Command.text(shard, "time")))
                        .anyMatch(time -> !pause.list().listsRestorable(time)
                                || history.all(Loss.class).stream()
                                        .anyMatch(loss -> loss.kind() != Loss.Kind.DELETED_IMAGE
                                                && loss.from()
                                                        .isBefore(pause.list().started())
                                                && Times.isBefore(time, loss.before())));
    }

    /** A fault may keep the command from asking. It never excuses a refusal. */
    private void checkUnpromoted(Unpromoted attempt) {
        Command request = attempt.request();
        boolean cutOff = request.status() == Command.FAILED
                && history.all(Outage.class).stream()
                        .filter(outage -> outage.hitsStore() || outage.kind().endsWith("STANDBY_SERVER"))
                        .anyMatch(outage -> outage.until().isAfter(request.started())
                                && outage.from().isBefore(request.ended()));
        // That pause needs a cause of its own.
        boolean paused = BROKEN_LOG.matcher(request.text("reason")).find()
                && history.all(StandbyPause.class).stream()
                        .anyMatch(pause -> pause.list().started().isAfter(request.ended()));
        verdict.require(
                Promise.COMPLETES,
                cutOff || paused || !attempt.list().listsRestorable(attempt.time()),
                attempt::toString);
    }

    private void checkContest(Contest contest) {
        List<Command> winners =
                contest.rivals().stream().filter(Command::succeeded).toList();
        verdict.require(Promise.ONE_OPERATION, winners.size() <= 1, () -> "all were accepted: " + winners);
        for (Command rival : contest.rivals()) {
            if (winners.size() == 1 && rival.verb().equals("backup") && rival.status() == Command.REFUSED) {
                String running = winners.getFirst().text("id");
                verdict.require(
                        Promise.ONE_OPERATION,
                        rival.text("reason").contains(running),
                        () -> rival + " does not name " + running);
            }
        }
    }

    private void checkCompleted(Operation operation) {
        boolean lostMajority = majorityMayFail
                || history.all(Outage.class).stream()
                        .anyMatch(outage -> outage.tookMajority()
                                && outage.until().isAfter(operation.request().started())
                                && outage.from().isBefore(operation.outcome().ended()));
        boolean intruded = history.all(Intrusion.class).stream()
                .anyMatch(intrusion ->
                        intrusion.sent().isAfter(operation.request().started())
                                && intrusion.sent().isBefore(operation.outcome().ended()));
        boolean excused = operation.cancelSent()
                || intruded
                || mayGiveUp(operation)
                || (lostMajority && operation.request().verb().equals("backup"));
        verdict.require(Promise.COMPLETES, operation.isDone() || excused, operation::toString);
        if (operation.cancelSent() && operation.request().verb().equals("restore") && !operation.isDone()) {
            verdict.require(
                    Promise.RESTORE,
                    operation.changedNothing(),
                    () -> "a cancelled restore must leave the cluster as it was: " + operation);
        }
    }

    /** The manual lets a restore give up under a lasting fault, unless that is its own store's and it reads another. */
    private boolean mayGiveUp(Operation operation) {
        Command request = operation.request();
        return request.verb().equals("restore")
                && !request.arguments().contains("--from")
                && history.all(LastingFault.class).stream().anyMatch(fault -> fault.covers(request));
    }

    private boolean mayCopy(Command command) {
        return history.all(Loss.class).stream().anyMatch(loss -> loss.excusesCopying(command));
    }

    private void checkHourlyBackupsReadNothing() {
        history.all(Operation.class).stream()
                .filter(operation ->
                        operation.isDone() && operation.request().verb().equals("backup"))
                .skip(1)
                .filter(backup -> !backup.request().arguments().contains("--full") && !mayCopy(backup.request()))
                .forEach(backup -> verdict.require(
                        Promise.HOURLY,
                        backup.outcome().json().getNumber("bytesRead").longValue() == 0,
                        backup::toString));
    }

    /** Apart from a {@link Loss}, a run has no gap, no new shard and no store of an earlier release. */
    private void checkAgentsCopyNothingUnasked() {
        for (Command status : history.answers("status")) {
            status.part("operation")
                    .ifPresent(running -> verdict.require(
                            Promise.HOURLY,
                            !Command.text(running, "startedBy").contains("needs a new image") || mayCopy(status),
                            status::toString));
        }
    }

    private void checkLoss(MajorityLoss loss) {
        Duration took = Duration.between(loss.lost(), loss.outcome().ended());
        boolean failed =
                loss.outcome().says("failed") && !loss.outcome().text("id").isEmpty();
        verdict.require(
                Promise.MAJORITY_LOSS,
                failed && took.compareTo(LOSS_NOTICED_WITHIN) <= 0,
                () -> took + " after " + loss);
    }

    private void checkInterface(Command command) {
        if (command.status() == Command.KILLED) {
            verdict.require(Promise.COMPLETES, false, () -> "never answered: " + command);
            return;
        }
        boolean known =
                Set.of(0, Command.FAILED, Command.REFUSED, Command.NO_DOCUMENT).contains(command.status());
        boolean agrees = !Set.of("backup", "restore", "undo", "wait").contains(command.verb())
                || (command.status() == Command.NO_DOCUMENT
                        && command.arguments().contains("--id"))
                || Integer.valueOf(command.status()).equals(STATUS_BY_STATE.get(command.text("state")));
        boolean explained =
                command.status() != Command.REFUSED || !command.text("reason").isEmpty();
        verdict.require(
                Promise.INTERFACE, known && command.printed() != null && agrees && explained, command::toString);
    }

    /** Every answer that calls an operation done or failed must agree with the first, also on its time. */
    private void checkOutcomesStand() {
        Map<String, String> outcomes = new HashMap<>();
        Map<String, Command> firstTold = new HashMap<>();
        for (Command command : history.all(Command.class)) {
            Stream<BsonDocument> reports = ABOUT_AN_OPERATION.contains(command.verb())
                    ? Stream.of(command.json())
                    : command.rows("backups").stream();
            reports.forEach(report -> {
                String id = Command.text(report, "id");
                String state = Command.text(report, "state");
                if (!id.isEmpty() && (state.equals("done") || state.equals("failed"))) {
                    String outcome = state.equals("done") ? "done at " + Command.text(report, "time") : state;
                    firstTold.putIfAbsent(id, command);
                    verdict.require(
                            Promise.ONE_OUTCOME,
                            outcomes.computeIfAbsent(id, _ -> outcome).equals(outcome),
                            () -> id + " is " + outcome + " in " + command + " but not in " + firstTold.get(id));
                }
            });
        }
    }

    /** A token has one holder, and a later status never shows a lower one. */
    private void checkTokensRise() {
        record Sighting(Command status, long token, String holder) {}
        Map<String, Sighting> latest = new HashMap<>();
        for (Command status : history.answers("status")) {
            BsonDocument operation = status.part("operation").orElseGet(BsonDocument::new);
            for (BsonDocument group : Command.rows(operation, "groups")) {
                if (!group.isString("holder")) {
                    continue;
                }
                Sighting now =
                        new Sighting(status, group.getNumber("token").longValue(), Command.text(group, "holder"));
                Sighting before = latest.put(Command.text(operation, "id") + Command.text(group, "name"), now);
                if (before != null && before.status().ended().isBefore(status.started())) {
                    verdict.require(
                            Promise.FENCE,
                            now.token() > before.token()
                                    || (now.token() == before.token()
                                            && now.holder().equals(before.holder())),
                            () -> before + " was followed by " + now);
                }
            }
        }
    }
}
