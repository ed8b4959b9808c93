package cutline.checker.act;

import cutline.checker.record.Command;
import cutline.checker.record.GoalTrial;
import cutline.checker.record.Times;
import java.util.function.Predicate;
import org.bson.BsonTimestamp;

/** Sets a recovery objective and the self-check's period, and takes them off again. */
public record Objectives(Backups backups) {
    public void setAndUnset() {
        Terminal terminal = backups.terminal();
        backups.hourlyForSure();
        terminal.insist("init", "--objective", "1s", "--check-every", GoalTrial.CHECK_EVERY_SECONDS + "s");
        BsonTimestamp set = backups.camera().time();
        Command missed = awaitStatus("an estimate", Objectives::hasEstimate);
        terminal.insist("init", "--objective", "1d");
        Command met = awaitStatus("an estimate", Objectives::hasEstimate);
        Command checked = awaitStatus(
                "the self-check to read what was stored since",
                status -> status.part("checked")
                        .map(times -> Command.text(times, "store"))
                        .filter(time -> !time.isEmpty() && !Times.isBefore(Times.parse(time), set))
                        .isPresent());
        terminal.insist("init", "--objective", "off", "--check-every", "auto");
        backups.history()
                .add(new GoalTrial(
                        missed,
                        met,
                        checked,
                        awaitStatus(
                                "an answer", status -> status.part("settings").isPresent())));
    }

    private static boolean hasEstimate(Command status) {
        return status.part("recovery")
                .filter(recovery -> recovery.isNumber("estimateSeconds"))
                .isPresent();
    }

    private Command awaitStatus(String what, Predicate<Command> has) {
        return backups.terminal().until(what, () -> backups.terminal().run("status"), has);
    }
}
