package cutline.checker.rules;

import cutline.checker.record.Biography;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Key;
import cutline.checker.record.Loss;
import cutline.checker.record.Mark;
import cutline.checker.record.Names;
import cutline.checker.record.Operation;
import cutline.checker.record.Reading;
import cutline.checker.record.Seen;
import cutline.checker.record.State;
import cutline.checker.record.Times;
import cutline.checker.record.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/** Whatever Cutline says of a time must match both the snapshot read at it and the clients' record. */
final class DataRules {
    private final History history;
    private final Verdict verdict;
    private final ClientRecord clients;

    DataRules(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.clients = new ClientRecord(history);
    }

    void check() {
        history.all(Mark.class).forEach(this::checkLive);
        history.all(Reading.class).stream().filter(Reading::isAnswer).forEach(this::checkReading);
        history.all(Biography.class).stream()
                .filter(biography -> biography.history().succeeded())
                .forEach(this::checkVersions);
        history.all(Operation.class).stream()
                .filter(operation ->
                        operation.isDone() && operation.request().verb().equals("backup"))
                .forEach(this::checkCutIsFresh);
        history.all(Command.class).stream()
                .filter(command ->
                        command.verb().equals("verify") && command.json().containsKey("damaged"))
                .forEach(this::checkVerify);
        history.all(Command.class).stream()
                .filter(command -> command.status() == Command.FAILED)
                .forEach(this::checkOrderIsKnown);
        history.answers("status").forEach(this::checkBuildsAreNotDoubted);
    }

    /** No fault here flips a bit, so a second fold must agree with every build, whatever was restored and whoever failed. */
    private void checkBuildsAreNotDoubted(Command status) {
        verdict.require(
                Promise.RESTORE,
                status.rows("attention").stream()
                        .noneMatch(finding -> Command.text(finding, "what").startsWith("Restored documents differ")),
                status::toString);
    }

    private void checkLive(Mark mark) {
        verdict.requireNone(Promise.LIVE_DATA, clients.objectionsTo(mark.state(), _ -> true, mark.time()), mark);
        checkMoney(Promise.LIVE_DATA, mark.state(), mark);
    }

    private void checkReading(Reading reading) {
        Mark mark = reading.mark();
        State state = reading.state();
        verdict.requireNone(
                Promise.EXACT_TIME,
                mark.state().only(reading.scope()).differencesTo(state),
                reading + ", against the snapshot read");
        verdict.requireNone(
                Promise.EXACT_TIME,
                clients.objectionsTo(state, reading.scope(), mark.time()),
                reading + ", against the clients' record");
        if (reading.command().verb().equals("export")) {
            checkMoney(Promise.EXACT_TIME, state, reading);
        }
    }

    private void checkMoney(Promise promise, State state, Object subject) {
        int money = state.only(key -> key.namespace().equals(Names.ACCOUNTS)).documents().values().stream()
                .mapToInt(Seen::balance)
                .sum();
        verdict.require(promise, money == 0, () -> subject + " splits a transaction: the sum is " + money);
    }

    private void checkCutIsFresh(Operation backup) {
        BsonTimestamp cut = Times.parse(backup.outcome().text("time"));
        List<String> missed = history.all(Write.class).stream()
                .filter(write -> write.isAcknowledged()
                        && write.answered().isBefore(backup.request().started()))
                .filter(write -> !write.keys().isEmpty() && !write.deletes() && !write.isPossibleAt(cut))
                .map(write -> write + " came before the command but is after its time")
                .toList();
        verdict.requireNone(Promise.EXACT_TIME, missed, backup);
    }

    private void checkVersions(Biography biography) {
        Key key = biography.key();
        List<BsonDocument> versions = biography.history().rows("versions");
        BiPredicate<BsonTimestamp, BsonTimestamp> covered =
                (from, to) -> biography.listBefore().listsRestorable(from, to)
                        && biography.listAfter().listsRestorable(from, to);
        List<String> wrong = new ArrayList<>();
        for (Mark mark : history.all(Mark.class)) {
            Seen told = versionAt(versions, mark.time());
            if (covered.test(mark.time(), mark.time())
                    && !told.equals(mark.state().at(key))) {
                wrong.add("at " + Times.spell(mark.time()) + " it was "
                        + mark.state().at(key) + ", not " + told);
            }
        }
        for (Write write : clients.writesOf(key)) {
            BsonTimestamp by = write.by();
            if (by != null
                    && !write.deletes()
                    && covered.test(write.after(), by)
                    && versions.stream().noneMatch(version -> shows(version, write))) {
                wrong.add("no version shows " + write);
            }
        }
        verdict.requireNone(Promise.HISTORY, wrong, biography);
    }

    private void checkVerify(Command verify) {
        BsonArray differences = verify.part("live")
                .map(live -> live.getArray("differences", new BsonArray()))
                .orElseGet(BsonArray::new);
        List<Loss> losses = history.all(Loss.class);
        boolean onlyWhatWasDeleted = verify.rows("damaged").stream()
                .allMatch(damage ->
                        losses.stream().flatMap(loss -> loss.objects().stream()).anyMatch(damage.toJson()::contains));
        boolean disksWentBack =
                losses.stream().anyMatch(loss -> loss.kind() == Loss.Kind.OLD_DISKS && loss.overlaps(verify));
        verdict.require(
                Promise.VERIFY, onlyWhatWasDeleted && (differences.isEmpty() || disksWentBack), verify::toString);
    }

    /** Faults excuse a read that fails, but nothing excuses this failure. */
    private void checkOrderIsKnown(Command failed) {
        verdict.require(Promise.EXACT_TIME, !failed.text("reason").contains("in which order"), failed::toString);
    }

    private static Seen versionAt(List<BsonDocument> versions, BsonTimestamp time) {
        return versions.reversed().stream()
                .filter(version -> !Times.isBefore(time, timeOf(version)))
                .findFirst()
                .map(DataRules::seen)
                .orElse(Seen.ABSENT);
    }

    private static boolean shows(BsonDocument version, Write write) {
        return seen(version).write() == write.id()
                && write.isPossibleAt(timeOf(version))
                && !write.isCertainAt(new BsonTimestamp(timeOf(version).getValue() - 1));
    }

    private static Seen seen(BsonDocument version) {
        return version.isDocument("document") ? Seen.of(version.getDocument("document")) : Seen.ABSENT;
    }

    private static BsonTimestamp timeOf(BsonDocument version) {
        return Times.parse(Command.text(version, "time"));
    }
}
