package cutline.checker.act;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import cutline.checker.Dice;
import cutline.checker.record.Command;
import cutline.checker.record.Explained;
import cutline.checker.record.History;
import cutline.checker.record.Operation;
import java.util.List;
import java.util.Optional;

/** Asks where the time goes: during a slow backup, after it, and after a restore by any route. */
public record Explaining(Backups backups, Restores restores) {
    public void ask(Dice dice) {
        Terminal terminal = backups.terminal();
        History history = backups.history();
        terminal.awaitIdle();
        Command request = backups.startSlow();
        sleepUninterruptibly(dice.seconds(0, 8));
        Optional<Command> meanwhile =
                Optional.of(request.text("id")).filter(id -> !id.isEmpty()).map(id -> terminal.run("explain", id));
        Operation backup = terminal.follow(request, false);
        meanwhile.ifPresent(answer -> history.add(new Explained(backup, answer)));
        explain(backup);
        backups.readBack(backup);

        restores.whole(dice.pick(List.of("files", "load", "rewind")), dice);
        history.all(Operation.class).reversed().stream()
                .filter(operation -> operation.request().verb().equals("restore"))
                .findFirst()
                .ifPresent(this::explain);
    }

    private void explain(Operation operation) {
        if (operation.isDone()) {
            backups.history().add(new Explained(operation, backups.terminal().run("explain", operation.id())));
        }
    }
}
