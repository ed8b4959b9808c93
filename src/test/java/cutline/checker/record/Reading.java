package cutline.checker.record;

import java.util.function.Predicate;

/** What {@code get} or {@code export} said that the documents in {@code scope} were at a mark's time. */
public record Reading(Command command, Mark mark, Predicate<Key> scope, State state) {
    public boolean isAnswer() {
        return command.succeeded() || command.status() == Command.NO_DOCUMENT;
    }

    @Override
    public String toString() {
        return command + " giving " + state;
    }
}
