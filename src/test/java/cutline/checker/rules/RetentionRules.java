package cutline.checker.rules;

import com.google.common.collect.Comparators;
import cutline.checker.record.ClockJump;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.KeptBackup;
import cutline.checker.record.LastingFault;
import cutline.checker.record.Loss;
import cutline.checker.record.Mark;
import cutline.checker.record.Operation;
import cutline.checker.record.Reading;
import cutline.checker.record.Restore;
import cutline.checker.record.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonTimestamp;

/** A time is confirmed once a backup is done at it or later, or a list shows it. It must then stay until it expires. */
final class RetentionRules {
    /** Cluster time may run a little ahead of this machine's clock. */
    private static final Duration CLOCK_SLACK = Duration.ofSeconds(3);
    /** Many times the large layer by which the floor moves. */
    private static final Duration EXPIRY_SLACK = Duration.ofSeconds(60);

    private final History history;
    private final Verdict verdict;
    private final Duration retain;
    private final List<Command> lists;
    private final Set<BsonTimestamp> listedCuts;
    private final List<Operation> backups;
    private final List<Command> backupRequests;
    private final List<Loss> losses;
    private final List<ClockJump> jumps;
    private final List<KeptBackup> kept;
    private final Map<BsonTimestamp, Instant> confirmed = new HashMap<>();

    RetentionRules(History history, Verdict verdict, Duration retain) {
        this.history = history;
        this.verdict = verdict;
        this.retain = retain;
        losses = history.all(Loss.class);
        jumps = history.all(ClockJump.class);
        kept = history.all(KeptBackup.class);
        lists = history.answers("list");
        backupRequests = history.all(Command.class).stream()
                .filter(command -> command.verb().equals("backup"))
                .toList();
        listedCuts = lists.stream()
                .flatMap(list -> list.rows("backups").stream())
                .filter(row -> Command.text(row, "state").equals("done"))
                .map(row -> Times.parse(Command.text(row, "time")))
                .collect(Collectors.toSet());
        backups = history.all(Operation.class).stream()
                .filter(operation ->
                        operation.isDone() && operation.request().verb().equals("backup"))
                .toList();
    }

    void check() {
        if (backups.isEmpty()) {
            return;
        }
        history.all(Mark.class).stream()
                .map(Mark::time)
                .filter(time -> !Times.isBefore(time, cut(backups.getFirst())))
                .forEach(this::findConfirmation);
        lists.forEach(this::checkList);
        history.all(Reading.class)
                .forEach(reading ->
                        checkNotRefused(reading.command(), reading.mark().time()));
        history.all(Restore.class).stream()
                .filter(restore -> !restore.isBy("rewind"))
                .filter(restore -> history.all(LastingFault.class).stream()
                        .noneMatch(fault -> fault.covers(restore.operation().request())))
                .filter(restore -> !wasDeleted(String.valueOf(restore.target().backup())))
                .forEach(restore -> checkNotRefused(
                        restore.operation().outcome(), restore.target().mark().time()));
        checkExpiry();
    }

    private void findConfirmation(BsonTimestamp time) {
        List<Instant> moments = new ArrayList<>();
        lists.stream().filter(list -> list.listsRestorable(time)).forEach(list -> moments.add(list.ended()));
        backups.stream()
                .filter(backup -> !Times.isBefore(cut(backup), time))
                .forEach(backup -> moments.add(backup.outcome().ended()));
        moments.stream().min(Instant::compareTo).ifPresent(first -> confirmed.put(time, first));
    }

    private boolean isOwed(BsonTimestamp time, Command command) {
        Instant since = confirmed.get(time);
        return since != null
                && since.isBefore(command.started())
                && isRetained(time, command)
                && losses.stream().noneMatch(loss -> loss.excusesLackOf(time, command));
    }

    private boolean isTimeOfDayInAJump(BsonTimestamp time) {
        return time.equals(Times.endOfSecond(time))
                && jumps.stream().anyMatch(jump -> jump.mayHide(Times.second(time)));
    }

    /** The floor never passes the last good backup. */
    private boolean isRetained(BsonTimestamp time, Command command) {
        return Times.second(time).isAfter(command.ended().minus(retain).plus(CLOCK_SLACK))
                || isKept(time)
                || (noBackupAskedForAfter(time, command) && noneOfTheAgentsOwnAfter(time, command));
    }

    private boolean isKept(BsonTimestamp time) {
        return kept.contains(new KeptBackup(time));
    }

    private boolean noBackupAskedForAfter(BsonTimestamp time, Command command) {
        return backupRequests.stream()
                .filter(request -> request.started().isBefore(command.ended()))
                .allMatch(request -> backups.stream()
                        .anyMatch(backup -> backup.request().equals(request) && !Times.isBefore(time, cut(backup))));
    }

    /** The agents back up unasked after a gap in a log, which only {@code list} shows. */
    private boolean noneOfTheAgentsOwnAfter(BsonTimestamp time, Command command) {
        return listedCuts.stream()
                .noneMatch(cut -> Times.isBefore(time, cut) && Times.second(cut).isBefore(command.ended()));
    }

    private void checkList(Command list) {
        List<String> missing = new ArrayList<>();
        confirmed.keySet().stream()
                .filter(time -> !list.listsRestorable(time) && isOwed(time, list))
                .forEach(time -> missing.add(Times.spell(time) + " was confirmed at " + confirmed.get(time)));
        for (Operation backup : backups) {
            boolean listed = list.rows("backups").stream()
                    .anyMatch(row -> Command.text(row, "id").equals(backup.id())
                            && Command.text(row, "state").equals("done"));
            if (!listed
                    && backup.outcome().ended().isBefore(list.started())
                    && isRetained(cut(backup), list)
                    && !wasDeleted(backup.id())
                    && losses.stream()
                            .noneMatch(loss ->
                                    loss.took(cut(backup)) && list.ended().isAfter(loss.from()))) {
                missing.add("backup " + backup.id() + " was done by "
                        + backup.outcome().ended());
            }
        }
        verdict.requireNone(Promise.KEPT, missing, list);
    }

    private void checkNotRefused(Command command, BsonTimestamp time) {
        verdict.require(
                Promise.KEPT,
                command.status() != Command.REFUSED || !isOwed(time, command) || isTimeOfDayInAJump(time),
                () -> command + ", though the time was confirmed at " + confirmed.get(time));
    }

    /** After a prune, nothing much older than the window is listed, unless the last good backup holds the floor. */
    private void checkExpiry() {
        List<Command> prunes = history.answers("prune");
        if (prunes.isEmpty()
                || lists.isEmpty()
                || lists.getLast().started().isBefore(prunes.getLast().ended())) {
            return;
        }
        Instant lastBackup = backups.reversed().stream()
                .filter(backup ->
                        backup.outcome().ended().isBefore(prunes.getLast().started()))
                .map(backup -> Times.second(cut(backup)))
                .findFirst()
                .orElse(Instant.EPOCH);
        Instant due = lastBackup.minus(retain).minus(EXPIRY_SLACK);
        // What was written while cluster time was ahead is kept longer, and holds the floor.
        Instant limit = jumps.stream()
                .filter(jump -> jump.to().isAfter(due))
                .map(jump -> jump.at().minus(retain).minus(EXPIRY_SLACK))
                .reduce(due, Comparators::min);
        verdict.require(
                Promise.EXPIRES,
                lists.getLast().rows("restorable").stream()
                        .filter(span -> !isKept(Times.parse(Command.text(span, "to"))))
                        .allMatch(span -> Times.second(Times.parse(Command.text(span, "from")))
                                .isAfter(limit)),
                () -> lists.getLast() + " reaches back past " + limit);
    }

    private boolean wasDeleted(String id) {
        return history.all(Command.class).stream()
                .anyMatch(command -> command.arguments().equals(List.of("delete", id, "--yes")));
    }

    private static BsonTimestamp cut(Operation backup) {
        return Times.parse(backup.outcome().text("time"));
    }
}
