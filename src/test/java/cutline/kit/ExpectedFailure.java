package cutline.kit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test asserts the right behaviour, runs, and has to fail with an
 * {@link AssertionError}. Once it passes it turns red, so that the mark and the known issue go with the fix.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(FailureExpecter.class)
public @interface ExpectedFailure {
    /** What goes wrong, in a user's words. */
    String value();
}
