package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.GoalTrial;
import cutline.checker.record.History;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** {@code init --objective} and {@code --check-every}. */
record GoalRules(History history, Verdict verdict) {
    void check() {
        history.all(GoalTrial.class).forEach(this::check);
    }

    private void check(GoalTrial trial) {
        // Little data can be forecast at a second, and no objective is shorter.
        long estimate = trial.missed()
                .part("recovery")
                .orElseThrow()
                .getNumber("estimateSeconds")
                .longValue();
        verdict.require(
                Promise.INTERFACE,
                warns(trial.missed()) == (estimate > 1),
                () -> trial.missed() + " misjudges an objective of 1 s, with an estimate of " + estimate + " s");
        for (Command status : List.of(trial.met(), trial.unset())) {
            verdict.require(Promise.INTERFACE, !warns(status), () -> status + " warns of the objective");
        }
        verdict.require(
                Promise.INTERFACE,
                setting(trial.checked(), "checkEverySeconds").equals(Optional.of(GoalTrial.CHECK_EVERY_SECONDS)),
                () -> trial.checked() + " has lost the self-check's period");
        verdict.require(
                Promise.INTERFACE,
                Stream.of("checkEverySeconds", "objectiveSeconds")
                        .allMatch(name -> setting(trial.unset(), name).isEmpty()),
                () -> trial.unset() + " keeps a goal that was taken off");
    }

    private static boolean warns(Command status) {
        return status.rows("attention").stream()
                .anyMatch(row -> Command.text(row, "what").contains("would miss the objective"));
    }

    private static Optional<Integer> setting(Command status, String name) {
        return status.part("settings")
                .filter(settings -> settings.isNumber(name))
                .map(settings -> settings.getNumber(name).intValue());
    }
}
