package cutline.sim;

import com.google.errorprone.annotations.FormatMethod;

/** A promise was broken. The message starts with the invariant's name. */
final class Violation extends AssertionError {
    private Violation(String message) {
        super(message);
    }

    @FormatMethod
    static void unless(boolean holds, Object invariant, String format, Object... arguments) {
        if (!holds) {
            Violation violation =
                    new Violation(invariant.getClass().getSimpleName() + ": " + format.formatted(arguments));
            Scheduler.failRun(violation);
            throw violation;
        }
    }
}
