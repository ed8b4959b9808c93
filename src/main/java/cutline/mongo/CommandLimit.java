package cutline.mongo;

import cutline.base.Failure;
import cutline.base.Units;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * How long a healthy server may leave a command unanswered. It waits for a lock with no limit of its own, and repeats a step
 * of a sharded command that fails for as long as that fails.
 *
 * @param applies is asked only once {@code span} has passed
 */
public record CommandLimit(Duration span, BooleanSupplier applies) {
    public static final CommandLimit NONE = new CommandLimit(Duration.ZERO, () -> false);

    /** These end when they have been through a collection, however large. */
    private static final Set<String> AS_LONG_AS_THE_DATA = Set.of("createIndexes", "collMod", "dbHash");

    /** The command goes on in the server. */
    void check(String command, Duration waited) {
        if (waited.compareTo(span) > 0 && !AS_LONG_AS_THE_DATA.contains(command) && applies.getAsBoolean()) {
            throw new Failure("MongoDB has not answered " + command + " in " + Units.span(span)
                    + "; see what it waits for in $currentOp and in the shards' logs");
        }
    }
}
