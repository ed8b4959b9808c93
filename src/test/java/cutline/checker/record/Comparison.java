package cutline.checker.record;

import java.util.function.Predicate;

/**
 * What {@code diff} said of one collection between two marks: the listed documents at either end.
 *
 * @param where what its filter means
 */
public record Comparison(
        Command command, String namespace, Predicate<Seen> where, Mark since, Mark until, State before, State after) {
    @Override
    public String toString() {
        return command.toString();
    }
}
